# A slow refresh undid one of an earlier release

**Found.** It was a known issue, K7, left by [an earlier fix](slow-refresh-reverts-a-later-one.md).

**Symptom.** A refresh listed a table while a file was absent. The file returned, and an earlier release's refresh found no change. The first refresh then committed the table without it.

**Cause.** Only format 4 records which version last listed each table. An older version decoded as if nobody had.

**Fix.** A version of formats 1 to 3 counts as a listing of all its tables, and its successors inherit that. The reverse order needs no fix: such a release cannot read a version
of format 4, so it cannot commit after one. Two clients of those releases still race, in code that cannot change.

**Cost.** A refresh lists again if an earlier release commits anything meanwhile.

**Test.** `tests/upgrade/test_refresh_beside_old_release.py`.
