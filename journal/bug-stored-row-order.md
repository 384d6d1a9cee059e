# A temporary or written table stored its rows in a varying order

- Found by: an independent model tester of the clients.
- Symptom: after `CREATE TEMP TABLE ticks AS FROM history UNION ALL FROM today`, `first`, `last` and `rowid` changed between runs and
  widths, and differed from those of the same text as one query. `CREATE TABLE`, `INSERT` and `COPY` did the same.
- Cause: a result was sorted only for `ORDER BY`, so the order of the tasks' output became that of the table.
- Fix: a stored result is sorted by the keys of its implicit order. Filters, projections and `unnest` of one table or series already
  stream in that order, and keep their plan.
- Cost: other writes get the plan of an `ORDER BY`, which partitions by range. A result that the planner expects to be small is sorted
  by one worker. `CREATE TABLE .. AS` on a local cloud, one run each on a shared machine, a release build before
  and a less optimized build after:

  | Query | Rows | Before | After |
  |---|---|---|---|
  | `UNION ALL` | 10 million | 0.29 s, 33 MB exchanged, $0.00055 | 0.64 s, 33 MB, $0.0019 |
  | ASOF join | 10 million | 0.53 s, 51 MB, $0.00078 | 0.86 s, 103 MB, $0.0014 |
  | `GROUP BY` | 1 million | 0.35 s, 9 MB, $0.00032 | 0.43 s, 17 MB, $0.00031 |
  | Many-to-many join | 90 million | 0.61 s, 0 MB, $0.0012 | 2.41 s, 198 MB, $0.0087 |
  | Cross join with a series, on one worker | 90 million | 1.71 s, $0.00022 | 11.96 s, $0.0012 |

- Test: `test_stored_row_order.py`.

## Regression: an underestimated write exceeded one worker's disk

- Found by: an independent model tester of this fix.
- Symptom: writes of a cross join with a series, of a join with a frequent key, and of wide computed columns failed with
  `Resources exhausted`. They had succeeded without the sort.
- Cause: the sort's width came from estimates, which cannot bound the rows of a join or the size of a computed value. A `random()` column
  also hid the series below it from the estimate.
- Fix: the estimate looks below such columns. For every other underestimate, `stored_order.rs` runs the failed query again with a sort that
  the scheduler sizes from the measured rows. Measuring at once would add two stages to every small write. If the second run fails too, a
  third omits the sort and the statement warns, so that the sort alone never exhausts a write.
- Cost: the failed runs' time and money, within the statement's limits. A write that exhausts a worker for another reason fails after
  three runs. Writes that succeed at once are unchanged, apart from the estimate.
  A grid of 30 million rows (2.2 GB) took 53 s with a failed first run, and 32 s with the corrected estimate: one run each, on a shared machine.
- Open: the third run's rows have no defined order (`test_stored_order_issues.py`).
- Test: `test_underestimated_writes.py`.
