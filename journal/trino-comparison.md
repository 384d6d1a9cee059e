# A fair Trino

## Problem

A comparison with an always-on cluster is easy to win by accident. Trino 434 has no ASOF join, no exact quantile and no
`epoch_ns`, and it rounds a quotient of decimals to the input's scale. A mechanical translation would be slow or wrong.

## Decisions

Each doubt was settled in Trino's favour. The alternatives were not timed.

| Topic | Choice |
|---|---|
| Times | Declared as `BIGINT`. A `TIMESTAMP(9)` takes 12 bytes, and `to_unixtime` returns a float that loses nanoseconds |
| ASOF joins | One window over a union, sorted by the single key `2 * ts + is_trade`. Three horizons share one pass. Of earlier days, only each symbol's last quote enters the window |
| Exact quantiles | Equal values are counted in parallel before the window |
| Planning | Statistics from `ANALYZE`, and cached metadata and file lists |
| The store | The loader's credentials, without a worker's bandwidth limit, and four threads per core to hide the latency |
| Timeouts | Count as the timeout's length |

Trino cannot see a row's position in its file, so it cannot break ASOF ties as the reference does. Those five answers
get the loose check of the other peers, and the other 21 the exact one.

## Check on one machine

Two Trino workers of two cores each, on four days of 4 million quotes, passed all 52 checks. The same queries took 1.5
to over 5 s in the warm-up and mostly 1 to 4 s after it, so a cold Trino would have flattered coldq. The times of that run say
nothing about the target: the machine was shared, and the data was a fifth of the size for four cores.

## On eight machines

The figures are in [another entry](many-machine-figures.md). coldq wins the joins and ties the scans, although its scans take 0.3 of Trino's CPU time.

Both engines' scans wait for the network. A machine's tunnel is served by single threads, which ran at 45 to 83% of a core each
while more than half of the machine was idle. coldq moved 110 to 170 MB/s per machine, and Trino up to 230 MB/s. The same coldq query,
sorted `largest_late_quotes`, took 16.7 s in the comparison and 20.3 and 23.9 s four minutes later, so the differences of up
to 10.6 s on single runs are partly noise. Two causes are coldq's own:

- It read 7 to 25% more than it scanned, in hedges and backups.
- It split 17 of 64 tasks, although a backup needs the same saturated links. With `replaces_stragglers` off, that query took 19.6 s
  and cost $0.039 instead of $0.050 and $0.057. The forecast does not know whether the peers' links are idle.

Attempts on the same bottleneck, all in the measured commit: [Reno and one wake-up per frame](store-data-path.md), which saved 20% of the
store's CPU per byte; `sendfile` and larger socket buffers, which saved nothing; and [hedges that wait when many requests are late](request-hedging.md).

Trino's saved results were deleted by mistake before `compare-trino` ran, so its answers on these machines are unchecked. coldq's were
read again from the store, and all were right. Trino's `exchange_compression` was not tried.

## The phases, at 0fd4ad3

| Phase | Runs on | Action |
|---|---|---|
| `start-trino`, `stop-trino` | all | Start or stop Trino, with a heap of 70% of the memory. It listens on `--base-port` + 5 **without authentication** |
| `prepare-trino` | client | Register and `ANALYZE` the same files, then run each query for up to 5 s as a warm-up |
| `trino` | client | Time the queries of `benchmark`, with the same parameters. Resumable |
| `compare-trino` | client | Check both engines' answers of this `--label`, and print their median times per query and class |

`benchmarks/peers/trino.toml` has Trino's tables and query texts, which read times as integers.

## At real density

**Question:** on a real day of 2.9 billion quotes, how much faster is cold coldq than a warm Trino on the same machines, store and files, with both engines' answers checked? One machine cannot
answer it, since the last comparison's scans waited for the network. Eight machines are the fewest whose disks hold the day in two forms, with two copies and a shuffle's scratch.
The queries are the eight scans and every fourth join or shuffle by name, since each of those may take Trino minutes.

Commit 1bd77706 and Trino 434, `standard`, default options, on eight machines of eight cores and 32 GiB, and a client of four. The phases were those of the [manual](../docs/benchmark.md#an-always-on-trino-cluster), with
`--real-size --days 1 --symbols 26000 --seed 31 --layouts arrival --timeout 180 --runs 1`. The run cost 39 core-hours. Trino ran once, between coldq's first and second run. The machines' speed varied, as coldq's second run shows.

| Query | Trino, s | coldq's three runs, s | coldq on sorted files, s | CPU s: Trino, coldq |
|---|---|---|---|---|
| `daily_bid_bars` | 46.7 | 9.8, 20.1, 11.3 | 9.3 | 1,684, 217 |
| `feed_latency` | 12.8 | 6.7, 11.7, 6.6 | 7.7 | 325, 59 |
| `largest_late_quotes` | 15.2 | 14.9, 23.1, 13.5 | 9.4 | 246, 114 |
| `message_rate` | 5.9 | 7.2, 8.7, 6.6 | 6.1 | 164, 62 |
| `most_traded` | 2.1 | 1.5, 2.4, 1.9 | 1.1 | 42, 9 |
| `quote_quality` | 17.8 | 17.8, 23.9, 15.4 | 10.8 | 573, 222 |
| `sector_liquidity` | 33.9 | 15.4, 20.0, 18.3 | 8.9 | 1,222, 377 |
| `spread_by_symbol` | 27.1 | 12.7, 17.7, 11.9 | 4.8 | 855, 227 |
| Trino's time over coldq's, geometric mean | | 1.63, 1.08, 1.60 | 2.33 | |
| `same_microsecond_quotes`, a join | 69.2 | 13.7 | | 1,900, 558 |
| `price_improvement`, an ASOF join | Out of memory | 21.6 | | 649 |
| `distinct_timestamps` | Over 180 | 27.1 | | 493 |
| `top_symbol_order_imbalance` | Over 180 | 6.5 | | 81 |
| `bid_value_distribution` | Out of memory | 30.3 | | 647 |

Every answer of both engines equals DuckDB's, except that DuckDB ran out of memory on `same_microsecond_quotes`, where the two engines' answers equal each other. Trino had no spilling and 17.6 GB for a query on each
machine, and both of its memory errors come from a window's input.

- **The scans still wait for the network.** coldq needs 0.27 of Trino's CPU time, but moves about 2.3 GB/s, or 290 MB/s for each machine, on the three scans that it only ties. Only fewer bytes help there.
- **The sorted files are the generator's,** which has the layout of `table optimize`. That command itself failed: its shuffle nearly filled the disks, which had 14 GB free each, the index on three of the same machines lost its leaders,
  and the query stopped at its cost limit of $5 after 160 s.
- **The generator's arrival layout has only 13 bytes a row,** against 11 when sorted, so sorting gains less than on pyarrow's files. Trino's table definitions do not fit those.
