# The documented backup was incomplete, or failed, beside other commands

**Found by** the models that tested the operator's tools (OPS4, OPS10, K4) and histories (HIS7).

**Symptom.**

- A write to an attached catalog left versions without files in the copy, and every command exited with 0 (OPS4, HIS7).
- One commit made the second command exit with 1 (OPS10).
- `gc` with a retention deleted files that the copied versions named, and an interrupted copy made an earlier backup unreadable (K4).

**Cause.** The three commands copied only the shared catalog's versions first, stored them before their files, took a deleted head for an error, and were invisible to `gc`.

**Fix.** The script in docs/versions.md reads the versions of all catalogs first, and stores them last. It tolerates a deleted head, and repeats the copy of the files.
It holds a lease, and `gc` defers its deletions while one exists. The restore steps now refresh each attached catalog. See [cleanup-evidence.md](../cleanup-evidence.md).

The finders' scripts have the old three commands built in, so they still fail. No program can make those right: `gc` gets no sign of them,
and a version that was stored without its files can only be refused or silently rolled back.

**Cost.** The backup needs to write one object in the source, and lists `COLDQ_URL` four times. A killed script defers deletions for seven days.

**Tests.** `tests/catalog/test_backup_script.py` runs the script from the manual with the AWS CLI.
`tests/catalog/test_garbage_collection.py::test_backup_lease_defers_deletion_for_a_week`.
