# The checks of table upkeep permitted forbidden outcomes

**Found by** the model that tested the operator's tools, ADM7. The product was right in each case that the stricter checks have reached.

| Check | It permitted | It now requires |
|---|---|---|
| `checks.tables` | A returned file that repeats promoted rows | A refusal if it overlaps a retired file, or has its key or ETag |
| | Any `--accept` to end the retirement or the bitmap of any absent file | That the accepted file may be of its day, and that the table may lack its rows |
| | Either outcome of a restore if any file was listed | No promotion beside a file of the day or a copy, and a promotion if no range relates them |
| | A promotion of two equal deliveries, and a refusal of any sources with equal row counts | A refusal of equal ones, and none unless their ranges overlap |
| | A refusal of any new file of a remembered day, and of any removal beside a retired file | An overlap in the ranges that the table may have stored. A refresh must ask about the deleted files of an accepted day |
| `checks.deliveries` | Cancelled rows to return, since all were deleted again | That only those of accepted files are |
| | A decision about a moved file, and any effect of a refused refresh or a restore | No decision, no new version, and equal rows |

The vendor gained integer and text days beside epoch times and times since midnight. Its operator always partitions by the day, so only `tests/tables/test_encoded_days.py` covers ADM6.

**Errors of the checks** that longer runs showed: a copy with another ETag is recognized by its size, a partition whose rows are all deleted may be refused,
a promoted file is sorted again after a part had it in another order, and the operator must not replace a day by a correction whose rows are all cancelled, since it then accepts nothing.

**Still permitted.** Either outcome where the answer depends on merged ranges, on an order by `price`, or on an order that a fault left unknown.
