# A format 2 copy with a tied inserted row stayed misread after a change of type

**Found.** By an independent model tester of the catalog. A refresh kept the rounded values of a column that had changed from `DOUBLE` to `BIGINT`, or from `DATE` to `TIMESTAMP`.
It kept the NULL of an ignored directory if that column had been widened.

**Cause.** To find the inserted rows, the originals were read with the copy's type only for `FLOAT` and for timestamp units, and then never without their directories.

**Fix.** The copy's type is tried for any float or decimal that became another number, and for dates. The reading without directories is tried after it.

**Cost.** Up to two more queries for such a copy. No time was measured.

**Test.** `integers`, `times` and `widened` in `tests/test_ambiguous_format_2_copies.py`.
