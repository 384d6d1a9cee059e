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
