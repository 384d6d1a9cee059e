# A promotion overlooked an archived file of its partition

**Found.** By the model that tested the operator's tools, OPR2.

**Symptom.** `table promote --partition` succeeded although an archived late file was in no part. The operator deleted the day's files, and the next refresh removed that file's rows.

**Cause.** Only readable files had to be in a part, since an archived one cannot be sorted. But success tells the user that the partition's files may go.

**Fix.** Every file of the partition that still exists must be in a part.

**Cost.** `--all` fails while an unsorted file is archived. Other partitions can be named.

**Test.** `tests/tables/test_missing_sources.py`.
