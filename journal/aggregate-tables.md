# Aggregates and sorts that stay in the cache

## Problem

A worker should use half of DuckDB's CPU time, and no query more than 1.5 times. Four aggregate and sort queries used 1.7
to 3.8 times. Profiles of whole workers at commit 7c5d615 (`zero-latency`, `--workers 4`, 38 million quotes a day) showed
three causes:

| Cause | Evidence |
|---|---|
| Memory that is touched once | The kernel had 21 to 57% of the samples, mostly page faults. A new byte costs about 0.75 ns on this virtual machine, so 100 bytes for each group cost more than the hashing |
| Cache misses on small tables | A look-up among 8,000 symbols took 10 ns and a sum 5 ns for each row in arrival order. A C loop over warm arrays takes 2.4 and 0.7 ns. Slots had 8 bytes at a load of 1/8, and a sum 32 bytes |
| Work that the plan repeats | Two quantiles collected and exchanged their values twice. A range partition committed every row twice. Grouping sets accumulated each row once for each set |

## Design

- **Keys.** Slots have 4 bytes. Narrow columns share a word, NULLs take one extra word of bits, and the output keys are decoded
  from the words, so they are stored once. Each batch takes one of five paths: constant, runs, a direct-mapped cache for a few
  frequent keys, branch-free passes when most keys exist, or a prefetching loop when most are new.
- **States.** Sums and extremes have 8 bytes, with a carry that is allocated at the first overflow. Counts of several columns
  share one counter and count only their NULLs. Lists grow by blocks and are finished in pieces.
- **Growth.** While a table doubles beyond 32,768 groups, it counts how many of its old groups get rows. If few do, the input is
  clustered or nearly unique. A partial aggregate then emits and starts again, and a final one partitions its states 256 ways
  in memory. The previous rule, 70% new groups after 200,000 rows, could not tell unique keys from a million repeating ones.
- **Cells.** If the keys include a time by which the files are clustered, or the sort key and no value of it exceeds a task, each
  task reads [its cell](asof-join.md) and nothing is exchanged.
- **Sorts.** Boundaries come from a second scan of only the key columns. Rows find their range by a 64-bit prefix. A select item
  that repeats a window's key reuses its column, and a single column is sorted without row indices.

## Result

Worker CPU seconds of `coldq query --workers 8 --stats` under `zero-latency`, on three days of 38 million quotes with seed 1:
the median and range of three rounds that alternated 7c5d615, DuckDB on four threads, and this design. The 32-core machine was
shared, at a load of 40 to 90. Every answer equals DuckDB's. The new build also has faster decoding, kernels, joins, windows
and exchange encodings from the same period.

| Query | Layout | Before | After | DuckDB | Ratio before | Ratio after |
|---|---|---|---|---|---|---|
| `daily_bid_bars` | sorted | 3.80 (2.99 to 4.17) | 2.83 (2.67 to 2.84) | 7.20 | 0.53 | 0.39 |
| `daily_bid_bars` | arrival | 7.89 (6.94 to 10.8) | 5.77 (5.74 to 6.37) | 10.49 | 0.75 | 0.55 |
| `feed_latency` | sorted | 4.12 (3.35 to 4.81) | 3.44 (3.20 to 3.66) | 4.58 | 0.90 | 0.75 |
| `feed_latency` | arrival | 2.81 (2.43 to 2.81) | 2.50 (2.49 to 2.60) | 4.26 | 0.66 | 0.59 |
| `most_traded` | sorted | 0.32 (0.27 to 0.34) | 0.35 (0.33 to 0.38) | 0.28 | 1.14 | 1.25 |
| `most_traded` | arrival | 0.61 (0.46 to 0.67) | 0.50 (0.47 to 0.51) | 0.42 | 1.45 | 1.19 |
| `quote_quality` | sorted | 8.53 (7.26 to 8.56) | 6.65 (6.18 to 6.77) | 12.87 | 0.66 | 0.52 |
| `quote_quality` | arrival | 8.75 (7.34 to 9.26) | 7.67 (6.74 to 7.88) | 14.98 | 0.58 | 0.51 |
| `sector_liquidity` | sorted | 6.81 (5.51 to 7.03) | 6.02 (5.47 to 6.24) | 16.58 | 0.41 | 0.36 |
| `sector_liquidity` | arrival | 12.6 (10.5 to 17.1) | 10.3 (10.2 to 11.1) | 18.60 | 0.68 | 0.56 |
| `spread_by_symbol` | sorted | 4.62 (4.06 to 4.89) | 4.14 (3.91 to 4.16) | 5.89 | 0.78 | 0.70 |
| `spread_by_symbol` | arrival | 9.18 (9.04 to 12.3) | 7.06 (6.88 to 7.78) | 8.08 | 1.14 | 0.87 |
| `distinct_messages` | sorted | 34.7 (31.9 to 40) | 12.9 (11.9 to 13) | 9.79 | 3.55 | 1.31 |
| `distinct_messages` | arrival | 34 (33.9 to 41.5) | 12.8 (12.5 to 13.6) | 10.62 | 3.20 | 1.21 |
| `distinct_timestamps` | sorted | 7.51 (6.76 to 8.48) | 3.61 (3.22 to 3.66) | 5.86 | 1.28 | 0.62 |
| `distinct_timestamps` | arrival | 9.61 (8.92 to 10.4) | 3.89 (3.85 to 4.14) | 6.11 | 1.57 | 0.64 |
| `latency_quantiles` | sorted | 5.98 (5.35 to 6.70) | 1.56 (1.53 to 1.62) | 3.30 | 1.81 | 0.47 |
| `latency_quantiles` | arrival | 7.91 (7.18 to 8.39) | 3.64 (3.58 to 3.68) | 6.42 | 1.23 | 0.57 |
| `bid_value_distribution` | sorted | 14.1 (12.8 to 14.3) | 3.98 (3.90 to 3.99) | 7.44 | 1.90 | 0.53 |
| `bid_value_distribution` | arrival | 14.5 (13.7 to 16.8) | 4.26 (4.07 to 4.31) | 7.94 | 1.83 | 0.54 |
| `conflicting_quotes` | sorted | 7.85 (7.55 to 9.78) | 4.76 (4.36 to 5.02) | 8.14 | 0.96 | 0.58 |
| `conflicting_quotes` | arrival | 7.23 (6.50 to 7.28) | 4.47 (4.25 to 4.60) | 7.03 | 1.03 | 0.64 |

The geometric mean of these ratios fell from 1.09 to 0.65. No median exceeds 1.5, but one run of `distinct_messages` took
1.59 times. The target of 0.5 is not met on these queries, which were chosen as the slowest. In four scans that were profiled
again, keys and states take 17 to 25% of the samples and the kernel 12 to 29%; decoding and 128-bit decimal arithmetic have
most of the rest. `most_traded` gained nothing on sorted files. It takes only 0.3 to 0.5 s, of which a third is kernel time.

The gain of cells depends on the width. With 40 workers (one run), `distinct_timestamps` in arrival order and `latency_quantiles`
on sorted files use an exchange again, and take 1.36 and 1.21 times DuckDB's CPU time.

## Each change

Single runs with eight workers unless stated, on a machine at a load of 30 to 90, so differences under 25% are noise. Changes
in one row were built together and not timed apart.

| Change | Query, layout | Worker CPU seconds |
|---|---|---|
| Partitions in memory, keys stored once, growth rule (4 workers before, when it also spilled) | `distinct_timestamps`, arrival | 17.7 to 7.6 |
| | `distinct_messages`, arrival | 35.4 to 19.4 |
| Cells | `distinct_timestamps`, arrival | 7.6 to 4.4, and 209 MB exchanged to none |
| Strings built in place; a new exchange encoding came in the same build | `distinct_messages`, arrival | 19.7 to 12.8 |
| One list for both quantiles, block lists, early emission (4 workers before) | `latency_quantiles`, arrival | 10.1 to 4.4, and 177 to 90 MB |
| Cells by the sort key alone | `latency_quantiles`, sorted | 2.8 to 1.6, and 94 MB to none |
| Small slots and states, best rows copied out of their batch (4 workers before) | `daily_bid_bars`, arrival | 13.4 to 7.8 |
| Look-ups in separate passes, constant arguments built once | `daily_bid_bars`, arrival | 7.8 to 4.8, 6.3 |
| | `spread_by_symbol`, arrival | 10.1, 8.6 to 6.2, 6.8 |
| Sampling from a scan, prefixes, reused key column (4 workers before) | `bid_value_distribution`, arrival | 13.7 to 6.5, and 361 to 74 MB |
| Sort of one column | `bid_value_distribution`, arrival | 8.1 to 5.5 |
| `top_values` instead of sorting a list of all values | `max(bid, 2)` by symbol, arrival | 12.5 to 2.0 |
| Prefix filter for the extremes of strings | `min(symbol), max(symbol)` by size, arrival | 1.11, 1.21 to 1.05: within the noise |

## What failed

- **One fused look-up loop.** The first branch-free version hashed, probed, compared and appended the missed row in one loop,
  and was no faster than the branching one: 14 ns for each row. Its samples sat on the two dependent loads, as if no rows
  overlapped. The probable cause is the store whose address depends on the comparison. Three passes over the batch fixed it.
- **Smaller batches.** I guessed that 8,192 rows of 16-byte decimals evict the table from the 1 MB cache. For `spread_by_symbol`
  in arrival order, 8,192 rows took 6.2 and 6.8 s, 4,096 took 6.5, 2,048 took 7.2 and 9.6, and 1,024 took 7.9. They stay.
- **A cache that tolerated 9% misses** captured the 8,000 skewed symbols, where a miss costs a misprediction and a probe. It now
  gives up at about 4%.
- **Assuming that every new group has a row in its batch** saved a flag for each sum, and returned 0 for NULL under DataFusion's own
  aggregate, which filters rows before it calls an accumulator. The accumulator now checks the assumption.
- **Comparing keys with `==`** called `memcmp` from five words on: 7% of a grouping by six columns.

## Not built

| Idea | Why not |
|---|---|
| Aggregating below a join with a small table | It would evaluate arguments on rows that the join drops, and so raise overflows that DuckDB does not. By the profile it would save under 20% of `sector_liquidity` |
| Grouping by dictionary codes | Encoding and looking up the keys is now about 10% of the scan queries, and batches would need a second form through every operator |
| One pass for all accumulators | They take 12% of `spread_by_symbol` in arrival order, of which perhaps half would go |
| A sketch for `approx_count_distinct` | It takes 6 times DuckDB's CPU time because it is exact, which is documented behavior |

## What is left

In `distinct_messages`, each string is built, hashed three times and copied about six times, and no symbol but `memmove` has
more than 8%. Several distinct counts in one query still copy each row once for each count, at 1.7 to 1.9 times DuckDB's time.
A grouping by six columns with nearly unique rows takes 1.3 to 1.5 times, `mode` about twice, and `max(x, n)` 2 to 4 times.
