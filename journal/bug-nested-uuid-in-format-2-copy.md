# A nested UUID that format 2 optimized stayed a BLOB, and blocked the refresh

**Found.** By an independent model tester of upgrades. After a refresh, `parent.u = '<uuid>'` matched no row. After the deletion of an
original, the refresh failed with "mixes STRUCT(x BLOB) and STRUCT(x VARCHAR)".

**Cause.** Format 2 copied a nested UUID as a plain `BLOB`, and one such file makes the leaf a `BLOB` for the whole table. The comparison of
a copy with its originals read the originals as a table of their own, in which the leaf was a UUID.

**Fix.** The first refresh reads the footers of the originals. If they have only UUIDs in such a leaf, they replace the copies of format 2.
The comparison reads the originals with the copy's type.

**Cost.** One footer for each original of a format 2 copy with a nested `BLOB`, once. An affected table must be optimized again.

**Open.** If a copy has inserted rows, or a deleted or archived original, the copies stay and the leaf remains a `BLOB` with the 16 bytes.
Reading those as UUIDs needs a conversion in the scan, which was not tried (`tests/known_issues/test_nested_uuid_issues.py`).

**Test.** `tests/test_nested_uuid_upgrade.py`.
