# CPU time of aggregates, joins and kernels

## Problem

Workers should take 0.4 of DuckDB's CPU time as a geometric mean, and no query more than 1.5 times. `distinct_messages` used 2,650 CPU
seconds on a day of 2.9 billion quotes, and timed out.

## Method

`--real-size 0.01 --earlier-day-fraction 0.1 --seed 9` in pyarrow's layouts, `zero-latency`, and `--workers 3`, which gives a task about
as many rows as at real size. DuckDB read the same files on three threads. Besides the open benchmark there are 27 new model-written
queries on the quotes. Another 56 each test one kernel, aggregate or join on 14.7 million trades, and were written to find slow cases.
Every answer without an ASOF tie rule equals DuckDB's, except one `CUBE` that DuckDB did not finish.

The 32-core machine was shared, at loads of 20 to 240, and one build varied by up to a factor of 2. The means are from single runs, over
the queries that took DuckDB more than 2 s, so **their differences are within the noise, except in the last row**. The later build also has
other changes to scans, exchanges and plans. The 27 and the 56 queries were used for tuning after the first column.

| Queries | Layout | Count | Mean at `3a963b2` | Mean at `31d6cbd` | Worst before | Worst after |
|---|---|---|---|---|---|---|
| Benchmark | sorted | 42 | 0.33 | 0.30 | 1.8 | 1.4 |
| Benchmark | arrival | 45 | 0.38 | 0.35 | 1.5 | 1.1 |
| New | sorted | 20 | 0.39 | 0.40 | 1.5 | 1.1 |
| New | arrival | 25 | 0.48 | 0.51 | 2.6 | 1.5 |
| One operator each | arrival | 30 | 0.90 | 0.61 | 74 | 4.2 |

A second pair of runs at a higher load, against the same times of DuckDB, gave 0.38 and 0.34, 0.45 and 0.39, 0.49 and 0.46, 0.63 and 0.60,
and 0.84 and 0.67. Real size is less favorable: workers also pay for the network, and DuckDB's groups are denser.

## Each change

Worker CPU seconds. A range means three alternating runs, with their median; the others are single runs.

| Change | Query | Before | After | DuckDB |
|---|---|---|---|---|
| Unique states skip the table; strings are built with copies of a fixed size (built together) | `distinct_messages`, sorted | 19.2 | 11.8 | 10.4 |
| Unique states are encoded in memory instead of spilled; hashes are partitioned (built together) | Duplicates of five columns, sorted | 11.7 | 7.9 | 9.3 |
| All of these, with the new exchange encoding | `distinct_messages`, arrival | 19.3 (19.2 to 19.3) | 9.1 (8.9 to 10.8) | 8.5 (7.3 to 9.5) |
| Integers are formatted from a table, and share their upper digits | `range(90000000)` with `LIKE` | 4.3 (4.2 to 4.6) | 3.2 (3.1 to 3.5) | 3.7 |
| Partitions spill in the exchange's encoding, and once for a self-join | `conflicting_quotes`, arrival, 2 workers | 6.4 (6.2 to 6.8) | 2.9 (2.8 to 3.1) | 7.0 |
| Each batch prefetches its slots, keys and states | `corr` and `regr_slope` by symbol, arrival | 3.5 (3.0 to 3.6) | 2.3 (2.1 to 2.4) | 4.8 |
| | `daily_bid_bars`, arrival | 2.5 (2.4 to 2.6) | 2.2 (1.9 to 2.4) | 6.2 |
| | `spread_by_symbol`, arrival | 2.0 (1.8 to 2.3) | 1.9 (1.9 to 2.0) | 4.7 |
| Runs are sorted by radix | `latency_quantiles`, sorted | 3.6 | 3.2 | 3.7 |
| `list(DISTINCT)` and `string_agg(DISTINCT)` count their values | Conditions by symbol | 6.0 | 0.8 | 1.6 |
| A timestamp's text is reused within its second | `ts::VARCHAR` | 11.3 | 2.2 | 3.3 |
| A double is formatted once | `(price / size)::VARCHAR` | 7.2 | 3.9 | 3.6 |

[Join order](join-order.md#the-build-side) has two more.

**Unique states.** A final aggregate sorted every state into partitions, copied each partition, and looked each key up. But with nearly
unique or clustered keys, most groups have one state. The repeated hashes now go into a small Bloom filter, and only the states that pass
it are merged. The first version had one filter over all hashes, and its 13 MB cost 35 ns a row in cache misses. Comparing the hashes in
256 parts keeps that in the cache.

**Spilling.** At real size a task of `conflicting_quotes` has 6.6 million rows, a little above its memory by my count, and the query took 1,133
CPU seconds. With Arrow IPC and LZ4, spilling doubled the local time. Now it costs no more than the page faults that it avoids: 2.9 s spilled
and 2.9 s in memory. This was not measured again at real size.

## Real size

One run on 40 machines of two cores, `standard`, default options, sorted, with the build of `cd90071` before its rebase. `distinct_messages` took 55 s
and 1,543 CPU seconds, against DuckDB's 1,439, and its answer equals DuckDB's. That is close to the timeout of 60 s. The scan stage ended
after 42 s: it fetched 50 GB and wrote 21 GB, through the cores of the same machines.

## What failed

| Attempt | Result |
|---|---|
| Counts of `mode` in an open table with prefetching (`ace1c03`) | Arrival 4.7 (3.9 to 4.8) to 4.3 (4.0 to 4.4), sorted 1.36 to 1.60, and twice the memory. Reverted |
| Moments updated in place, without a branch | No gain. I had blamed a copy of the state, but 72% of the samples were on its first load. That led to the prefetching |
| Eight digits at a time by multiplications within one word | 4.9 s for the `range` query: one long chain of dependent multiplications |
| The values of small groups stay in one buffer, also when states merge | Distinct prices for each symbol and bucket 2.26 to 2.28, `flickering_bids` 6.3 to 5.8. Not kept |
| A self-join partitions its rows long before memory is full | 2.7 and 3.1 against 2.9 and 2.9 |
| `MADV_POPULATE_WRITE` in pieces of 128 KB, in a C loop over 400 MB | 206 to 248 ms against 265 to 374; huge pages took 503 to 768. Not built: it needs a hook in the allocator |

Counting `concat(a, '.', integer)` as the tuple of its parts would be exact, and would let `distinct_messages` run in place. It was not
built, because it would serve little but that query.

## Where the time goes

In simple aggregates, the kernel has 15 to 30% of the samples and decoding much of the rest. With many groups, cache misses in the table have
15 to 28%, and the kernel, mostly in page faults, about 20%. In large hash joins the kernel has 39 to 55%.

| Still above 1.5 | Ratio | Cause |
|---|---|---|
| `list` of every trade | 5.8, with `list_max` | Each value carries its row's position as a binary key, which is gathered twice and sorted. DuckDB keeps no order |
| Tuple `IN` inside an expression | 4.2 | Three joins of the committed outer rows |
| Two distinct counts of long strings, one nearly unique | 2.7 | Keys of 56 bytes that are cloned and spilled |
| `mode`, arrival order | 1.8 to 2.0 | A cache miss for each row, and the position that breaks ties |
| A decimal as text, `md5` | 2.2, 1.7 | Not profiled; each allocates a string for each value |
| `approx_count_distinct` of unique values | 1.9 | It is exact |

Some queries that take DuckDB about a second or less are also above 1.5 at this size, such as `market_betas` on sorted files at 2.2.

## TPC-H, TPC-DS and redundant work

At 5787e7ef, `python -m benchmarks tpc --runs 1` gave 1.24 of DuckDB's CPU time on TPC-H at scale factor 3, and 1.44 on TPC-DS at 2, on the shared machine. Plans alone cannot
reach 0.8: the plain scan of TPC-H 6 has 1.3. In TPC-H, page faults take 20% of the samples, 12.5 of them in `memmove`, and Snappy 15%.

| Rewrite (single runs on the TPC-DS tables; the later build has other changes too) | Worker CPU s |
|---|---|
| 90 sums of a column plus a constant share one sum and one count | 3.29 to 0.08 |
| A `WITH` union becomes a table for each label that its readers select: queries 4, 11 and 74 | 11.7 to 10.4; 6.2 to 5.7; 2.2 to 2.2 |
| A key that is a function of other keys is computed after grouping | Not timed |

The second is within the noise, so the excluded branches were not the main cost. Those queries also group and exchange up to seven strings for each customer.
