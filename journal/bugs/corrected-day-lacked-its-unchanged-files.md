# A corrected day lacked its unchanged files, or all its rows

**Found.** By the models that tested the operator's tools and writes: OPS2 and WRI2, OPS6 and WRI3.

| Steps, all from the manual | Result, with exit status 0 |
|---|---|
| One of a day's three files is corrected. `DELETE` the day, and refresh with `--accept DIRECTORY/` | 10 of 30 rows |
| After a correction, the vendor uploads the first file again. Refresh | No rows |

**Cause.** A retired key and ETag was skipped forever, unless `--accept` had that very key. Nothing asked whether the table still had its rows, or whether the key had
meanwhile held another file.

**Fix.** A retirement ends once its key has another base file or retired file. A listed retired file whose rows the table may lack needs a decision when a refresh accepts
its directory or a file of its day. If it is not listed then, its retirement ends, because the upload may be incomplete. See [the design](../redelivered-files.md).

**Cost.** Such a refresh needs `--accept KEY` or `--retire` for those files. That includes a late file of a promoted day that has lost one row.

**Test.** `tests/tables/test_corrections.py` and `tests/tables/test_delivery_sequences.py`.
