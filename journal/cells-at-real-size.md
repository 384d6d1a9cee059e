# Windows and markouts at real size

On a day of 2.9 billion quotes, several benchmark queries exchanged all quotes or gave the most active symbol to one task.
The targets are a p95 of 6 s on sorted files and 15 s in arrival order on 500 cores, and at most $1 for each query.

The known large exchanges on sorted files are gone, and no completed run in the table below cost more than $0.43. **The time targets are not shown
to be met**: these runs had 80 cores. Markouts in arrival order still exchange gigabytes.

## Results

One run each on 40 machines of 2 cores under `standard`, in the layouts `sorted-pyarrow` and `arrival-pyarrow`, with builds
from the course of this work. The answers of the completed runs equal DuckDB's. The earlier figures are from
[96 cores](real-size-benchmark.md), or [94](cells-in-arrival-order.md) for `trades_at_daily_high`.

| Query | Layout | Before | Seconds | CPU s | MB exchanged | Mechanism |
|---|---|---|---|---|---|---|
| `reordered_quotes` | sorted | Timeout, 79 GB exchanged | 34.9 | 786 | 9 | Computed cell key |
| `quote_bursts` | sorted | 41 s, 1,089 CPU s, 9.6 GB | 26.9 | 568 | 0.3 | Bounds through `epoch_ns` and `//` |
| `same_microsecond_quotes` | sorted | 35 s, 13 GB | Stopped at 30 | | 0 in the plan | Both of those |
| `quote_gaps` | sorted | 574 workers | 13.7 | 222 | 4 | Measured cost of a window: 395 workers |
| `volume_bars` | sorted | 13.5 s | 4.9 | 40 | 0.2 | The running sum stays in cells |
| `trades_at_daily_high` | arrival | 9.2 s, 1.2 GB | 3.8 | 28 | 10 | Totals by `GROUP BY` and a broadcast join |
| `markouts` | arrival | 53.7 s, 1,686 CPU s, 13 GB | 43.7 | 1,226 | 6,000 | Resolved by key and period; quotes read once |
| `trade_bursts` | arrival | | 9.8 | 192 | 3,000 | Unchanged |

## Decisions

**Tests check every declared partitioning and order on the emitted rows.** The planner's test hook marks each fragment. The test
executor checks that each row is in its task's cell or hash range, and that tasks ascend by the declared order. Runs with wrong
declarations show that rows reach the check. One combined wrong declaration did not show that for cells, so each kind now has
its own. The check found no wrong declaration in the planner.

**A cell key may be an expression.** `symbol || '.' || venue` has bounds in files sorted by `symbol`.

| Attempt on `reordered_quotes` | Result |
|---|---|
| Hash exchange | Timeout |
| Cells that may also be cut between the venues of one symbol | Stopped at 35 s and 1,033 CPU s. Venues are interleaved, so each such cell reads the whole symbol |
| Ranges of symbols, then periods | 34.9 s, 786 CPU s (DuckDB: 2,114) |

An intermediate version allowed cuts with an empty side, and took 20 s to plan `distinct_messages`. The slowest plan snapshot now
takes 0.38 s, against 6.2 s before. A key that included a column of a joined table was first accepted, and failed in the scan.

**A NULL type argument had disabled pruning through kernels** such as `epoch_ns(ts)`, `x // n` and casts. That was why
`quote_bursts` exchanged its groups.

**Long markout horizons are resolved by key and period.** In arrival order a cell is about as long as a one-minute horizon, so most
trades are deferred. `distribute/asof/horizons.rs` has the argument.

| Attempt on `markouts` in arrival order | Seconds | CPU s | GB scanned | GB exchanged | Requests |
|---|---|---|---|---|---|
| Each probe joined separately, then hashed by key and time | 53.7 | 1,686 | 89 | 13 | |
| Deferred rows by hash of key and period | Stopped at 45 | | | | 315,000 |
| Consecutive partitions for each period, so that a task reads few producers | 43.7 | 1,226 | 47 | 6.0 | 163,000 |
| Also the trades read in place, which removes 2.2 GB from the plan, and cells sized by their index | Stopped at 45, including the harness's start | | | | |

The last row is the current plan. It has no completed run, so it is not known to be faster than the third.

**A timestamp among the partition keys is sorted, not hashed.** With `PARTITION BY symbol, ts` nearly every row has its own key.
Deduplicating 30 million quotes that way and summing by symbol, on 4 workers of a loaded machine, fell from 9.6–10.6 to 2.9–3.1 CPU s
on sorted files, and from 12.0–15.5 to 4.5–4.9 in arrival order. That includes a second change: the aggregate above a window had
inherited its order, which selected DataFusion's implementation instead of coldq's.

**Sorted tables of 40,000 to 100,000 row groups are planned in runs of 16 row groups.** A file's bounds do not show which of its
keys is frequent. On a model with 1/97 of the rows, 44,000 row groups and 400 cells, the largest cell fell from 2.5 to 1.25 times
the mean. A dry run rose from 0.05 to 0.10 s.

## Planning an ASOF join of many days

With 45 sorted days in the catalog and `date` among the keys, in process, on a loaded machine and without store latency:

| Days | Planning seconds | Tasks then | Tasks after sizing cells by their index |
|---|---|---|---|
| 1 | 0.045 | 160 | 202 |
| 4 | 0.14 | 449 | 569 |
| 21 | 0.19 | 1,519 | 1,937 |

The stage that resolves deferred rows is elastic, and is estimated to read at most 0.1 GB.

## Where the time goes

On the cluster, `quote_gaps` used 222 CPU s in 3,292 task seconds while it read 37 GB: its tasks mostly wait. `reordered_quotes`,
`quote_bursts` and `markouts` kept 26 to 35% of the cores busy.

Profiles on 30 million quotes and 4 workers of a loaded machine:

| Query | CPU s | Largest shares |
|---|---|---|
| `same_microsecond_quotes`, sorted | 5.4 | Page faults and page allocation over 20%, key table 12%, concatenation 8% |
| `quote_bursts`, sorted | 4.4 | Key table 21%, page faults and page allocation 15% |
| `markouts`, arrival | 6.2 | Matcher 19%, gathering the matched rows 16% |
| `effective_spread`, arrival | 4.2 (sorted: 1.9) | Matcher 19%, gathering 14%, Snappy 9%, key lookup 8% |

Failed: a matcher that merges ascending right rows with the left rows in time order, without a search. `effective_spread` in arrival
order took 4.42, 4.31 and 3.99 CPU s, against 4.24, 4.20 and 4.25. The cache misses and the gathering remained.

## Left

- `markout_curve` in arrival order took 41 s and exchanged 7 GB. `trade_bursts` in arrival order commits all trades.
- These still exchange all rows or give a key to one task: a running `stddev`, `nth_value`, `count(DISTINCT ..) OVER`, a median
  over a whole partition, `ntile` in an order other than time, time buckets of type `DOUBLE`, windows by `venue` on files sorted by
  `symbol`, tables with NULL times, and `distinct_messages`.
- A chain of windows with bounded frames commits all rows between two windows.
- An ASOF task touches about 210 bytes of new memory for each left row. Page faults are the join's largest cost on the cluster's
  virtual machines.
