# A redelivered day counted twice

**Found.** They were known issues, K8 and K9, which the model that tested the operator's tools reproduced and showed to be detectable. It also found OPR10.

| Symptom | Cause | Fix |
|---|---|---|
| A promoted or deleted day returned under a new key, with a new load time | Any one timestamp column could show that two files differ | Only partition columns and those of the stored order can. If none is a date or a timestamp, an overlap in any such column counts |
| Under SSE-KMS, a promoted file that moved to another partition had a new ETag, and counted twice | Only the ETag showed a copy in another partition | An equal size and row count show it too, if all stored dates and timestamps overlap |
| A promotion between the upload of a second delivery and the deletion of the first kept both | It compared no sources | Sources with equal row counts that overlap in the partition, time and sort columns need `table promote --accept` |

A table without any partition, date or timestamp column needed `--accept` for every new file after one `DELETE`. It is now compared in its first sort column. Without a stored
order it still asks: any column could be a batch number, which a redelivery changes.

**Cost.** An unsorted table without a date directory needs a decision for each day after a `DELETE`, if a column such as an expiry overlaps between days. An unsorted table with
one asks for each further file of a day that has lost a row. A promotion reads the footers of the sources with equal row counts, and unsorted files that are split at a fixed row count
may need its confirmation.

**Still open.** Two deliveries with different row counts have the same metadata as the files of two exchanges. Asking about every overlap would make nearly every promotion need
confirmation, which then protects nothing. Likewise, if a load time is the only date or timestamp, a redelivery in `batch=1/` looks like the next day in `exchange=1/`.
And a moved file with a new ETag that stores no date or timestamp looks like the next day's file of the same size, as bars of a fixed set of symbols may be. Size alone was
rejected, because each night would then need a decision. A hash of each footer would tell them apart, but needs a new format of the manifests.

**Test.** `tests/tables/test_corrections.py`. The open cases are in `tests/known_issues/test_table_upkeep_issues.py`.
