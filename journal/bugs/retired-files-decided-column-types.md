# Retired files decided the types of other rows

**Found.** By the models that tested the operator's tools and writes: OPS8, OPS9 and WRI10. K61 was a known issue.

| Symptom | Fix |
|---|---|
| One day widened a column to `DOUBLE`, another was promoted, and the first was corrected. The promoted 5000000.02 became 5000000.0199999992 | A promoted file's type narrows only by `--type`. A table that was narrowed so from a float to a decimal gets the float back |
| The same with UUIDs and `BLOB` made the promoted file "corrupt" | The refresh is refused until `BLOB` is declared, since later UUIDs would silently be bytes too |
| A deleted file had text where its correction had a date, and every refresh failed | On a conflict, only base files have to fit |
| A table that moved to another directory kept the columns and types of its deleted files | A move forgets them |
| A list or struct that is all NULL in an inserted or promoted file fixed its type | The footer's histogram of definition levels shows that it has no values. This holds for files that are indexed from now on |

**Cause.** Columns were inferred from the retired files instead of the promoted ones, so that promotion and `DELETE` change no column. That holds only while the other files stay.
The result was checked for being convertible, not exact.

**Cost.** A column can stay wider than its files need. The inference runs a second time if a column conflicts or would narrow.

**Still open.** A deleted value that does not fit a declared type fails the scan. The decoders convert a page or a dictionary before the bitmap, which is a filter, is applied.
They were read but not changed. It is an error, never a wrong value.

**Test.** `tests/tables/test_corrected_types.py`. The open case is in `tests/known_issues/test_table_upkeep_issues.py`.
