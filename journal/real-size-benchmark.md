# A benchmark at the size of a real trading day

## Problem

The 32 queries had been tuned on 38 million quotes a day, with a fixed worker count, on the generator's own files. On days of 2.9
billion quotes, 12 of 60 runs of new queries failed at `ee8a928`. The benchmark could not show that.

## Queries

A model that had not read the planner wrote 47 more. 15 are held out, and were run only on DuckDB. Each must be separable by symbol
for the reference, which would exclude cross-sectional studies. `split_after` admits them: the query up to a per-symbol WITH table
runs on the shards, and the rest on their union. A query whose cross-symbol step reads all quotes is still missing.

Comparing merged with whole answers found a wrong answer of DuckDB 2.0.1. `QUALIFY price = max(price) OVER (PARTITION BY symbol)`
under a filter on a Hive column gave 140 rows, and 283 on the same rows with `date` in the files. Disabling either
`window_self_join` or `filter_pushdown` gave 283. The reference now disables the first.

## Other writers' files

Imitating pyarrow in the generator would have been faster, but would only contain the differences that we know of. The real
libraries rewrite each generated file instead. pyarrow takes 0.6 CPU microseconds per row. On 48 machines of two cores, 4.3 billion
rows loaded in 32 s in the generator's format, and in a mean of 79 s through pyarrow.

It matters. The ASOF join of one sorted day fetched 32 GB of pyarrow's files in 70,000 requests. A plain aggregate of five days made
247,000 requests, of which 162,000 were throttled, because without date directories the whole table is one prefix.

## The reference for the most active symbol

All 79 answers took about four minutes on four threads at 1% of the size, so I expected 16 minutes on 96 cores. But the top symbol has 232 million
quotes in a day, and cannot be divided.

| Attempt at its shard | Result |
|---|---|
| The tie rule and the ASOF join as they were, with 4 GB of memory | Five of the eight machines filled 20 GB of disk, after 89 to 268 s |
| Find the losers of ties with a streaming window per file, and anti-join them | 9 CPU seconds for the losers, but the join itself exceeded 8 GB of memory and 16 GB of disk. Its first version was also wrong: `file_index` counts only the files that a filter leaves |
| Divide the trades by time | Not built. Most of these queries would need a second kind of merge, and one has a `lag` across the boundary |
| Drop each quote with no probe time between its two neighbors, in numpy (chosen) | 58 million quotes remain for three horizons, for 132 CPU seconds and 2.2 GB |

The pruning knows nothing of direction, strictness or ties, which stay with DuckDB. It needs each query's offsets, and a test compares
every pruned answer with the unpruned one. The price is that DuckDB's CPU time is unknown for ASOF joins at full size. Measure it at 0.2
of the size or less.

At full size the 64 open queries then took 14 minutes, after 8 minutes of the first attempt. Five still had no answer on the top symbol's
shard, probably for lack of space: `markouts`, `markout_curve`, `latency_quantiles`, `closing_quotes` and `top_symbol_order_imbalance`.
`merge-reference` retries those on the client, which has more memory.

Machines first claimed shards through conditional writes. That is a request per machine and shard, and after a failure the few missing
parts of the large shard went to as few machines as before. Now the client lists the missing pairs of shard and query, and cuts them
into ranges of equal estimated rows.

Digests of the answers would be smaller than the cached answers, but floats are compared with a tolerance, which no digest survives.

## Metering

The engine's statistics do not exist for a query that times out, and those cost the most: 59% of the dollars of the first 20 runs.
A query that runs alone is therefore metered by the stand-ins' counters, which also lets two builds be compared by one meter.

DuckDB's time has outliers of its own. On 2.9 million quotes with integer IDs it took 67 CPU seconds for `top_symbol_next_quote`, and
under 30 on twenty times the data. It joins the WITH table of `overlapping_blocks` in quadratic time: 2.7 s for 30,000
intervals, against 0.02 s from a plain table. Read the worst ratio and the single queries beside the geometric mean.

## Limits

docs/scale.md has the figures. I expected the disks to matter. They read 18 times as fast as the store serves, probably from the hosts'
caches, so 14 TB may differ. The network is bound by CPU: plain TCP costs 6.8 ns per byte and the store 9.0, so the 49 GB that a look-up
in arrival order fetched cost more CPU time in transfer (440 s, modelled) than in the workers (182 s). The store reaches 71% of plain TCP.
The 2.3 ms per small request include the background work of machines that one prefix's rate left mostly idle. The probe now spreads its
requests over one prefix per machine.

## The run on 1,000 machines

No machine can hold an active symbol's month, so these queries are also separable by day: the ASOF join has `date` among its keys. The top
symbol has 2% there, because the machines have 4 GiB. The first rehearsal left 40 answers unchecked: the report ran as a separate command, to
avoid a barrier with destroyed machines, and so did not wait for the reference either.
