# The `gc` of an earlier release deleted a restored table's files

**Found by** the model that tested the operator's tools, OPS1.

**Symptom.** Two releases shared a catalog. After `table restore` of a dropped table, `gc --version-retention` of 75e2dba deleted its files and exited with 0.

**Cause.** That release assumes that no file returns, so it reads no version after the first retained one, and never met format 4.

**Fix.** The commit that converts a catalog moves the marker at which earlier releases start to a version of format 4. They then have nothing to expire, or fail to decode it.
This release keeps its own position under another name. That step can fail after the commit, and 75d8752 omitted it. So a restore from an earlier format
repeats it before its own commit, after an unchanged version if need be, and so does a recovery. See [cleanup-evidence.md](../cleanup-evidence.md).

**Cost.** Earlier releases take the versions before the conversion for expired. A restore that converts a catalog commits two versions.
An earlier `gc` that has listed the markers before the conversion cannot be stopped.

**Test.** `tests/upgrade/test_release_barrier.py`.
