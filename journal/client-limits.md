# Deadlines, snapshots and credentials in the client

**Planning ignored the timeout.** A timer raced synchronous planning in one task, so a constant `levenshtein` of long strings
ended 14 to 19 s after a timeout of 2 s. Planning now has its own thread. `spawn_blocking` was rejected, because a runtime
waits for such a task when it is dropped, which would hang Python's exit. An abandoned computation still uses a core until
its next await point; only a child process could prevent that, and a plan is not serializable before it is compiled.

**`result_ID` trusted its files.** A manifest has each file's CRC-32 but no ETag, and workers read only ranges. Recording
ETags would not cover stored results. So the client lists the files once, and downloads and verifies those whose size differs
or that are newer than the outcome. A copied installation verifies everything, which is slow but right. An overwrite of equal
size within the store's timestamp resolution of the outcome is not detected.

**Output files.** SIGKILL left a temporary file. `atomic-write-file` creates it with `O_TMPFILE`, and also syncs it.

**Object versions.** The obvious design stores a version ID for each file. `ListObjectsV2` does not return it, existing
catalogs lack it, and every read would need `s3:GetObjectVersion`. Instead, a read whose `If-Match` fails lists the key's
versions and repeats with the one that has the pinned ETag. An unchanged archive pays nothing.

**Credentials.** `aws-config` replaces the hand-written profile parser, which read nested `endpoint_url` settings wrongly and
ignored `role_arn`. Workers use a constructor that takes only variables, so that the linker can drop the chain. Only
`https://` endpoints use a proxy: honoring `HTTP_PROXY` would send a local cloud's requests to a company's proxy.
