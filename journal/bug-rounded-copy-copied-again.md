# A rounded value stays if format 2 copied it again with a wider type (open)

**Found.** By an independent model tester of the catalog. Commit e11a78a optimized 0.1 as a declared `FLOAT`, and again as a `DOUBLE`. A refresh keeps 0.10000000149011612, although the original exists.

**Cause.** The second copy has the table's type, and its record does not name the first.

**Open.** No fix was built. Replacing every format 2 copy with a declared float or timestamp would undo correct copies, and lose their rows if a lifecycle rule deleted the originals before
the next `table optimize`. The earlier dataset versions have the narrower type. Reading them only once would need a new attribute.

**Test.** `tests/known_issues/test_type_issues.py`, expected to fail.
