# Promoted rows read NULL in a later partition column

**Symptom.** A table had `day=1/a.parquet` beside `other/a.parquet`, and was sorted and promoted. Once `day=2/` arrived, the rows of day 1 had a NULL `day`.

**Cause.** One value beside a file without the directory is a plain name, so the part had no column `day`. A second value makes it a partition.
That invalidates an ordinary part, but a promoted one has no sources to return to.

**Fix.** The refresh fails, and names the column and a retired file. A part's sources may have different directories, and its rows do not say which
source they came from, so the value cannot be restored in general. `tests/tables/test_missing_sources.py` follows the error's advice.

**Regression.** The check also failed the first refresh of catalogs of format 2, whose copies may lack such values. Those columns are already refused until
`table accept-values`, so the conversion now records their directories as partitions of the part. Skipping every part that has a column of that name would not have sufficed:
format 2 could omit the column altogether.
