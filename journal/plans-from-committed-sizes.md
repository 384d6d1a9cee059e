# Plans from committed sizes, and tasks of bounded size

## Problem

On 6 billion quotes, a join with 647 rows sent its other input to 2,000 nearly idle tasks, and a window above a join ran in one task.
Cells are part of a scan's program, so they keep their estimate, and an exchange of at most 16 producers was never measured.
A stage had at most one task for each worker, so tasks grew with the table.

## Options

| Option | Verdict |
|---|---|
| Merge adjacent cells at run time | Not built. Band and window cells depend on their tree and their task index |
| Compile a join of a table for two sizes of its computed input | Merged. Conditions are a list, so that alternatives nest |
| Bound the distinct values of several keys by the inputs that they come from | Merged |
| Measure an exchange whose high estimate is far above the expected one | Merged |
| Count the elements of an unnested list whose length the query shows | Merged |
| Charge a relay level 57 ns for each encoded byte, on 500 cores (modelled) | Merged, with a fan-in of at most 1,024 |
| Up to 100,000 tasks in [waves](waves.md), of 400 MB of scan, 300 MB or 16 million rows of input, or 1 GB of output; decisions from 2,048 commits | Merged |
| Bound a task by its estimated time instead | Rejected from the plans. One small column of 14 TB would become several waves of cold starts, although its tasks hold nothing |
| Apply the scan bound to every scan | Rejected. An event study would plan 14,000 nearly empty tasks. A pruned scan counts with its low selectivity, and one under a limit not at all |
| A Bloom filter before a join's exchange | Not built |

`task_size_factor` in `COLDQ_COST_MODEL` scales all bounds, so that tests and a fifth of the random queries with `--workers` get waves on small tables.

## Results

All are single runs of the dev profile, on one machine of 32 cores with a load average of 150 to 400, so elapsed times mean little. The changes were not measured separately, except where a row says so.

`slow_shapes.py`, 600 million quotes, `fault-free`, with unchecked answers. Before is 75e2dba on 20 cores.

| Shape | Before | Without list lengths | 89884b53 |
|---|---|---|---|
| `small_join_input`; its computed input is empty on this data | Thousands of invocations | 26 workers, 1 CPU s | 26 workers, 2 CPU s |
| `window_above_join`: the longest task | 22.6 CPU s | 21.7 | 1.8, among 19 tasks; this build also divides tasks |
| `selective_large_join`; the limit is 5.1 GB exchanged | 9.4 GB | 9.4 GB | Not run, and nothing was changed for it |

`coldq query --workers 4 "SELECT count(DISTINCT n * 2654435761 % 1099511627791) FROM numbers"`, on 1.5 billion consecutive integers, shortly before 7bcbe28f, gave the right count.
It had 12 and 27 tasks, exchanged 4.1 GB, used 663 CPU seconds, and no worker exceeded its memory or disk. It took 1,005 s. The files have 9 MB, so only the bound on the output widened the scan.

`EXPLAIN` on the 14 TB of footers of `python -m benchmarks plan-archive`, with the locations of a page index added, at 7bcbe28f. These are **plans, not runs**:

| Query | Scanned | Tasks of the widest stages | Estimate |
|---|---|---|---|
| ASOF join of 21 days | 260 GB | 1,819 cells | 5.4 s, $0.32 |
| Aggregate of a year's trades | 246 GB | 1,351 | 5.8 s, $0.27 |
| Aggregate of a month's, a year's and all quotes | 243 GB; 2.9; 6.2 TB | 1,240; 6,000; 14,000 | 4.7 s, $0.22; 20 s, $2.42; 41 s, $5.22 |
| One small column of everything | 58 GB | 2,000 | 22 s, $1.35 |
| Distinct count of 11.6 and of 290 billion rows | 41 GB; 1.0 TB | 1,545 and 1,439; 8,000 and 22,000 | 9.2 s, $0.55; 140 s, $11 |

The estimate assumes a free core and a full link for each worker. Machines of one core have been three to seven times slower.

## Cells over many days

On 16 machines with 550 days of 47 million quotes, `yearly_venue_share` at 8a95cb96 took 27 s, 137,000 GETs and 8.6 GB for an estimate of 1.9 GB.
Its groups are by date, venue and symbol. A year has too few dates to be the time of 104 cells, so the cells were ranges of symbols, and each opened all 252 files.

Such a date is now the time of cells that are also cut by key. A split that a further cell opens costs 1 ms for each column and for its index.
And the weight for the network applies to the mean waste of the cells: applied to the largest, one cell could send a whole table through an exchange.

With 12 days of 400,000 sorted quotes, `--workers 20` and checked answers, from a release build of d6b13398 to 89884b53:

| Aggregate | GETs | MB scanned |
|---|---|---|
| Distinct symbols by date and venue | 2,014 to 1,130 | 17.1 to 9.2 |
| Median by date and symbol | 2,109 to 1,329 | 4.7 to 2.5 |
| Median by symbol, whose cells must span the days | 2,118 to 2,115 | 4.7 to 4.7 |

## Estimates

Partial states were counted once for each sorted run, even if a date key confines a group to one run. Dividing the runs by the periods took `yearly_venue_share` on the 14 TB of footers
from 1.0 TB of exchange, 25 s and $1.68 to 4.0 GB, 5.5 s and $0.18. Neither was compared with a run.

Where a join prunes a scan, the estimate assumed that it prunes nothing. It now adds a second one, from the filters' low selectivities: for 500 symbols from a subquery over all quotes,
1.5 TB and $2.49 down to 160 MB and $0.001. That range is wide, and the share of estimates within a factor of three was not measured.

## Wrong guesses

- The 9.4 GB are not two levels. The exchange is direct, 77 x 171, with 15 bytes for each quote. Only a filter before the exchange, or smaller rows, can meet the limit.
- Assuming a frequent key in the join's high estimate did not widen the window, because `range(20)` counted as one row.

## Open

- On those footers **without a page index**, the ASOF join of four days still exchanges all quotes, and that of 21 days all trades. One day stays in place since the mean waste counts. The cause was not found. These footers repeat the same file boundaries every day, which may make a cut by key across all days look free.
- The ASOF join of a year has 14,000 cells. It exchanges its trades, perhaps for the same reason, and the loaded dev build plans it in 16 to 41 s.
- A scan that a join prunes is resized by its work alone, to at most one wave. Cells of long frames number at most 2,000.
- `LIMIT 10` with a filter on the whole archive is estimated, and refused, as a whole scan.
