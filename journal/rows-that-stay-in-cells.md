# Keeping quotes in their cells: sparse ASOF joins, chains of windows, and unions

**Problem.** An exchanged byte costs the test cluster 45 ns of CPU time. `quotes_outside_recent_range` took 17.7 s on sorted files and exchanged 23 GB. To find more such plans, 26 new model-written queries,
most with windows over all quotes, were planned at real size on the footers of `crates/coldq-planner/tests/plans`. Fourteen of them were estimated to exchange over 10 GB in at least one layout.

Measurements below are from one loaded machine under `zero-latency`, with 29.5 million quotes on the day and `COLDQ_COST_MODEL='{"stage_latency_seconds": 0.01}'`. They compare `588448e6` with that commit and these changes.
All answers were equal. None of this has been timed on many machines by itself.

## A large left table with sparse right rows

The query is an ASOF join of all quotes to one-minute bars. The bars are an aggregate, so they often cannot be read in cells, and both inputs were sampled and exchanged. Where they can, a cell defers each key's
left rows before its first right row. In arrival order a cell lasts about a minute, so those are a large share.

| Option | Assessment |
|---|---|
| Scan the left cells, and route the right rows to them | Removes the first exchange, but not the deferred rows. Not built |
| Broadcast the right rows | 10 million bars for each of 300 tasks. The planner already does it for small inputs |
| **Send each right row to all cells up to the next row of its key** | A `lead` over the right rows, and one copy for each key and cell. No left row moves, and the resolving stage disappears |

The scan then waits for the right input, so dense right rows such as all trades are still read in place. The first version compared the expected rows, and kept deferring 5.0 million of 29.5 million
sorted quotes for `size >= 2000`. The choice now uses the low estimate, and that query exchanges 0.3 MB instead of 21.6.

| `--workers 64`, one run, `arrival-pyarrow` | MB exchanged: before; after | GETs | MB scanned |
|---|---|---|---|
| Quotes with the last trade of at least 2,000 shares | 78.2; 5.1 | 13,259; 3,834 | 730; 806 |
| Ten-minute bars | 89.5; 35.3 | 12,705; 6,908 | 812; 945 |
| One-minute bars | 41.3; 39.8 | 12,967; 7,389 | 823; 958 |

Of the 35.3 MB, 29 are the later aggregate's. The scans grew, probably because more cells open the same row groups at this small size. At real size in arrival order, the *estimated* exchange of the query falls from 98.4 to 0.4 GB, and ten stages become five.
On the sorted footers the bars can be read in cells, so that plan is unchanged. The sorted run of 17.7 s was not reproduced: at a fifth of its size, `588448e6` exchanged only 0.05 GB.

## Chains of bounded windows

A window with `lag` defers the rows at its cells' edges to a second stage. A window above it needed those rows, so all rows were committed and read again.

| Option | Assessment |
|---|---|
| Evaluate the whole chain on each cell, and defer the sum of the extents | Wrong values at the edges would reach expressions that can fail, and a filter between the windows has no bounded extent. Not built |
| Fetch each cell's neighboring rows in a first pass, and scan again | Works for any later operator. But a committed row has only 4.3 bytes sorted and 6.2 in arrival order, against 4.6 and 15.2 scanned. By 15 and 45 ns a byte it saves little in arrival order. Not built |
| **The upper window treats the lower one's parts as its own, and each deferred row as a part** | One pass. Needs the same order, and the same or finer partitions |

A worker also cuts a long partition to bound its memory, which leaves deferred rows in the middle of a cell. So rows carry the number of their part. Bounded windows of one `SELECT` are now evaluated from coarse to fine.

| `--workers 16`, equal in three alternating runs | Sorted, MB exchanged: before; after | `arrival-pyarrow` | Estimated GB at real size, sorted |
|---|---|---|---|
| `lag` by symbol, and by symbol and venue | 133.9; 2.8 | 179.8; 28.7 | 79.3; 0.0 |
| `lag` of a difference from `lag` | 125.7; 4.0 | 184.2; 47.9 | 83.9; 0.0 |
| `lead` over the rows that `QUALIFY .. lag` keeps | 70.0; 3.7 | 109.1; 39.7 | 11.3; 0.0 |
| `lag` of a comparison of moving averages of 10 and 100 rows | 110.6; 16.3 | 204.8; 99.9 | 43.4; 0.2 |
| Two `lag`s above one-second bars | 46.9; 1.0 | 62.7; 15.0 | 4.3; 0.0 |

The workers' CPU time fell by up to a fifth on sorted files. In arrival order it was about equal, except for the first query, where it rose from 12.8–14.2 to 14.6–15.5 s.

## A window above a union

`last_value(bid IGNORE NULLS)` over trades and quotes together sampled and exchanged both tables, an estimated 99 GB. One tree of cells now serves all branches. In one run with `--workers 16`,
of a later build under forced division, nine stages became five. Sorted, the exchange fell from 114.9 to 0.2 MB, and the scans grew from 248 to 284 MB. In arrival order those were 168.0 to 2.3 MB and 673 to 1,148 MB, since a running
function scans twice. By 15 and 45 ns a byte, that is about even.

## Left

These still commit or exchange all quotes:

- a running sum above `lag`, as for gaps and islands, and two running windows with different partitions;
- a window with coarser partitions above a bounded one, an ASOF join with a bounded window as an input, and a window in a CTE that is read twice;
- totals by symbol and minute in arrival order, and windows by venue on files that are sorted by symbol.

Frames of 100 rows in arrival order defer most rows of the rarer symbols.
