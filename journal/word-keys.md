# Aggregates, hash joins and sorts on word-encoded keys

## Problem

A worker must use half of DuckDB's CPU time, and DataFusion's hash join fails when its build side exceeds memory. Tick
keys are short: a symbol, a venue, a date, a time bucket. DataFusion hashes and compares them column by column, and sorts
them in Arrow's row format.

## Design

Each key column becomes one 64-bit word per row: the value itself, a string of up to 7 bytes, or the identifier of an
interned longer value. A look-up is then a few multiplications, with a short cut inside runs and a prefetch for large
tables. A sort packs the leading bits of its keys and the row index into one integer. A worker wraps DataFusion's nodes
with these implementations as it decodes them, so the planner and `EXPLAIN` do not know of them. All three spill.

## Gain

Worker CPU seconds, with the wrapping off and on alternately. Commit 9c35ece, `zero-latency`, `--workers 4`, 20 million
quotes a day (60 million for the scans), on a 32-core machine at a load of 400 to 600, which is why runs vary so much.

| Query, layout | DataFusion's operators | Word keys |
|---|---|---|
| `spread_by_symbol`, sorted | 3.12, 2.53, 3.63 | 2.71, 2.58, 2.68 |
| `spread_by_symbol`, arrival | 7.58, 8.41, 6.58 | 5.04, 7.82, 8.97 |
| `sector_liquidity`, arrival | 8.38, 8.32, 10.21 | 10.37, 8.69, 7.67 |
| `quote_bursts`, sorted | 7.33, 7.87, 7.21 | 7.74, 6.45, 5.12 |
| `bid_value_distribution`, arrival | 9.11, 9.15, 9.29 | 6.89, 7.11, 7.80 |
| `trades_at_quote_updates`, arrival | 1.56, 3.15, 2.53 | 1.85, 1.90, 1.87 |
| `distinct_messages`, sorted | 13.01, 15.10, 12.67 | 16.65, 16.44, 16.44 |

The guess was a factor of two, and it was wrong. Only the sort's gain (22%) is clearly outside the noise; the aggregates
gain 10 to 15% at the median where they gain at all. Their profiles are flat: decoding, 128-bit decimal arithmetic and
the accumulators together outweigh the table. A distinct count of long strings was 25% slower, because each string is
looked up and stored twice, so a `DISTINCT` of one string column is left to DataFusion.

## Other attempts

Worker CPU seconds on two otherwise idle 8-core virtual machines, which vary by about 15% between runs. Same data.

| Change | Result | Kept |
|---|---|---|
| Prefetching while interning, and emitting groups without a copy of their keys (one run) | `distinct_messages` 35.8 to 24.7, `distinct_timestamps` 9.4 to 5.5 | Yes |
| Batches of 2,048, 4,096 or 16,384 rows instead of 8,192 (one run each) | No change beyond the noise on nine queries | No |
| `MIMALLOC_ALLOW_THP=1` (one run) | No change: it [had no effect](exchange-encoding.md#huge-pages) | No |
| `MIMALLOC_PURGE_DELAY=-1` (one run) | 0 to 15% less on shuffles; but freed memory would count against the worker's limit | No |
| `target-cpu=x86-64-v3`, together with a non-incremental build (six alternating runs) | 3 to 12% less at the median; the two changes were not separated | No: too little for a binary that needs AVX2 |
| Large tables grow fourfold | Moving slots was 11 to 14% of two queries' profiles; the gain was not timed by itself | Yes |

## What is left

A final aggregate with 5 million groups spent about 40% of its time on cache misses in its table.
[A later design](aggregate-tables.md) partitions it in memory, and stores long strings once. Decimals of up to 18 digits are
decoded and computed as 128-bit values; 64-bit decimals would halve that memory traffic.
