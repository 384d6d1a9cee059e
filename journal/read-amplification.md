# Bytes that are read more than once

**Problem.** A scanned byte costs the test cluster 15 ns of CPU time, more than decoding it, and a GET about 1 ms, or as much as 65 KB. An ASOF join of one day's
quotes with all quotes had scanned 297 GB of a table of 169. The question was which bytes of a query are not its needed columns, read once.

## Measurement

The statistics of 28 tuning queries at `588448e6`, one run each on 48 machines of two cores under `standard`. The day has 564 million quotes and 28 million trades,
a fifth of the real size, in `arrival-pyarrow` and after `table optimize`.

| Cause | Evidence | Factor |
|---|---|---|
| Several scans of the same rows in one task | `trade_through_rate`, sorted: 1,732 million rows and 8.0 GB, against 595 million and 2.7 GB for `effective_spread` | 3 |
| A first pass for summaries or totals | `consolidated_spread_duration`: 6.7 and 6.7 GB in arrival order, 2.6 and 2.6 sorted. Also `wide_spread_episodes` | 2 |
| ASOF joins in consecutive stages | `routing_against_listing_venue`: 21.0 and 5.9 GB | 2 |
| Attempts that were not committed, and hedges | `effective_spread` in arrival order downloaded 14.8 GB, where its committed attempts scanned 10.5. The statistics do not separate the two causes | 1.02 to 1.4 |
| Row groups across the edge of a cell or piece | The same query opened 719 million rows of 592. Sorted: 595 million | 1.2 in arrival order |
| Requests | Most wide queries download 300 to 800 KB for each GET, polls included | 8 to 22% of the bytes' cost |

Gaps between columns were not measured on their own. I had expected them to lead, from [rate shares](rate-shares.md). But in arrival order each venue has its own prefix, and `quote_gaps` scans 9.8 bytes
for each opened row of `ts` and `symbol`, where a whole row has 25. Requests were therefore left as they are.

## Sharing fetches within a task

| Option | Assessment |
|---|---|
| Replay decoded rows to both inputs, as hash self-joins do | Needs equal filters and cells, so not `a.ts - INTERVAL 1 SECOND >= b.ts`, and holds 40 to 60 bytes for each row. Not built |
| A cache of finished responses | A cell of up to 64 MiB requests everything at once, and a join starts both inputs together, so it would mostly miss. Not built |
| A follower waits for the owner's response | Deadlocks if the owner is not polled until the follower has ended. Not built |
| **Each fetch is a shared future, offered to the scans that have yet to read its rows** | Needs no planner rule, and any scan drives it. Offers count as read-ahead, and stop at three quarters of that limit |

One loaded machine, `zero-latency`, 29.5 million quotes on the day, `--workers 16` and `COLDQ_COST_MODEL='{"stage_latency_seconds": 0.01}'`, three alternating runs of `588448e6` and of that
commit with this change. All answers were equal. The worst run is shown for the new build.

| Query | Sorted, MB scanned: before; after | `arrival-pyarrow` |
|---|---|---|
| ASOF self-join of one day by symbol and venue | 273; 139 | 897; 468 |
| ASOF self-join at one second earlier, with all days on the right | 358; 230 | 1,384; 954 |
| `trade_through_rate` | 488; 175 | 442; 442, since each venue has its own files |

The workers' CPU time showed no change beyond the noise: 7.1 to 7.6 s before and 7.5, 8.6 and 15.5 s after for the first query on sorted files, whose third run had four times the requests. The saving is
the store's and the network's. The second query still searches the earlier days.

## Cells that exceeded memory

If the left input of an ASOF join is not the smaller one, a cell indexes its right rows. Such cells were sized by time alone: 374 for a self-join of a real day, or 7.7 million right rows each.
Those exceed the operator's 700 MB, so it would read them in part, and then again for each of about three chunks of left rows. That is the likely cause of the 297 GB, by arithmetic; the query was not
run again at that size. The same plan now has 802 cells.

## Left

- The first pass of a running window reads all rows. On sorted files only the keys that span cells need it.
- In arrival order each cell opens a row group of every venue at each edge, also of the trades, whose row groups are twenty times as long.
- A scan whose splits are listed at run time receives no offers, and page indexes and footers are not shared.
