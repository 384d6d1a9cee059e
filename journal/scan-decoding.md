# Decoding Parquet

**Problem.** Worker CPU should be half of DuckDB's, and a plain scan is mostly decoding. The first scan used the Parquet
crate's Arrow reader for every column. It widens each decimal row, materializes each string before the filter sees it,
and cannot skip a batch whose rows all failed.

**Method.** `examples/decode_benchmark` on about 6 million generated quotes in memory, and on copies rewritten by pyarrow
and DuckDB with their defaults (Snappy). Each figure is nanoseconds per table row: the best of 5 runs, as the range over 3
alternating rounds. The machine had a load of 300 and no hardware counters, so differences under 25% mean little.
DuckDB 2.0.1 ran `any_value` of each column on one thread, and its figure includes reading from tmpfs.

## Dedicated decoders for flat columns (`d4354cd` to `ffb0075`)

| Files | Query | Library reader | Flat decoders | DuckDB |
|---|---|---|---|---|
| generated, sorted | ts, symbol, bid, ask | 15.2-20.1 | 15.3-18.1 | 16.4-25.5 |
| generated, arrival | the same | 24.3-31.9 | 22.9-25.0 | 29.2-35.6 |
| pyarrow, sorted | the same | 20.9-30.8 | 12.6-15.4 | 20.8-22.3 |
| pyarrow, arrival | the same | 30.4-40.2 | 19.6-26.9 | 31.8-33.0 |
| DuckDB, arrival | the same | 24.4-25.5 | 17.2-19.8 | 19.1-27.1 |
| generated, arrival | ts, bid, ask of one symbol | 29.2-32.3 | 20.1-21.9 | 34.0-37.0 |
| pyarrow, arrival | the same | 29.4-44.0 | 14.3-19.4 | 29.2-30.4 |
| pyarrow, sorted | two filters on dictionaries | 17.6-20.4 | 5.0-6.9 | 12.5-13.5 |
| pyarrow, sorted | bid alone (converting the dictionary once) | 10.0-10.1 | 2.9-4.0 | 5.0-5.6 |
| generated, sorted | symbol alone (reusing a run's array) | 1.6-3.0 | 1.1-1.2 | 1.4-1.9 |
| generated, sorted | bid alone (fused delta decoding) | 3.7-5.5 | 4.0-4.8 | 4.4-6.3 |

The gains come from dictionaries. Delta decoding gained nothing measurable: the guess that the crate's decoder was slow
was wrong. It stays because it lets masks and page skipping apply to those columns.

## Filter evaluation (`db378c3`), pyarrow arrival files, median of 8 alternating runs

| Change | Filter | Before | After |
|---|---|---|---|
| Conjuncts that cannot fail go first | `ask - bid > 0.01 AND symbol = 'FXXH'` | 21.6 | 10.1 |
| Rows are dropped only after consecutive simple conjuncts, while over a quarter pass | four range conditions | 17.3 | 10.3 |

## What failed

**Decimal dictionaries as 32-bit values.** The gather from a 16-byte dictionary was 35% of one profile, which looked like
cache misses. A dictionary of a quarter the size gave 4.5 against 4.7 (best runs: 3.6 against 3.4). Removed.

**A Snappy decoder.** The `snap` crate is 37 to 47% of a scan of pyarrow's or DuckDB's files. Four prototypes, in MB/s of
output on real pages:

| Pages | `snap` | Branchless | Branchless, exact loads | Branches, exact loads | Branches, 16-byte loads |
|---|---|---|---|---|---|
| Timestamps, sorted | 1,328 | 1,085 | 986 | 1,435 | 1,300 |
| Timestamps, arrival | 1,074 | 955 | 933 | 1,167 | 1,135 |
| Prices, sorted | 983 | 1,352 | 1,079 | 1,019 | 1,122 |
| Text | 760 | 1,177 | 940 | 771 | 927 |

The exact loads tested a guess that store forwarding stalls on short offsets; they gave under 10%. No variant wins
everywhere, and timestamps are most of the bytes, so no unsafe decoder was added.

## Second round

Nanoseconds per row for all nine columns, as the range of three alternating rounds at a load of 70 to 90. DuckDB (one thread,
`count` and `any_value` of each column, from tmpfs) and pyarrow (`iter_batches`) are the best of five runs.

| Files | Before | After | DuckDB | pyarrow |
|---|---|---|---|---|
| generated, sorted | 22.2-25.7 | 19.1-23.6 | 34.8 | 43.0 |
| generated, arrival | 31.0-37.6 | 22.8-27.7 | 49.5 | 48.0 |
| pyarrow, sorted | 23.0-25.2 | 21.4-27.5 | 45.2 | 116 |
| pyarrow, arrival | 29.9-36.7 | 26.7-33.8 | 51.5 | 178 |
| DuckDB, sorted | 22.5-28.1 | 22.2-26.4 | 33.2 | 64.8 |
| Polars, sorted | 58.6-65.1 | 43.4-49.4 | 72.1 | 68.5 |
| `INT96` and doubles in one row group, as Spark writes | 29.6-30.2 | 22.9-24.1 | 49.6 | 67.4 |

The changes were measured together, since each is within this machine's noise. The files show which matters where:

- One zstd context for each thread instead of each chunk. Polars' files have zstd and 8 times as many row groups, and gain about a quarter.
- A flat decoder for `INT96`.
- Table-driven AVX2 unpacking, widening and index tests, and gathers without bounds checks. Snappy files of pyarrow and DuckDB have only these,
  and gain nothing measurable. The guess that unpacking would be twice as fast was too hopeful: a delta still takes 0.45 ns. The kernels stay because
  they replace 130 functions of constant width.
- A selection of under 1 row in 128 is decoded row by row, and a constant column stays constant across pages.

## Third round: whole workers

Snappy was 29% of a worker that sums `ts`, `bid` and `ask` of pyarrow's sorted files. `DECIMAL(18, 4)` costs nothing by itself:
its pages use a dictionary, which is converted once, and the gather of 16-byte values is 5 to 10%.

In a timestamp page, over 90% of the values are a literal of 2 to 4 bytes and one short copy. Only 65 to 80% copy from the previous value, which may be why keeping
that value in a register gained nothing (below). Merging the literal and the copy into one 8-byte store lets any later copy be forwarded from it.
Nanoseconds per output byte, the best of 15 runs per page at a load of 80, where `snap` took 0.78 to 0.93:

| Fast path | pyarrow sorted | pyarrow arrival | DuckDB sorted | DuckDB arrival |
|---|---|---|---|---|
| Pairs of up to 8 bytes, on all pages | 0.52 | 0.42 | 0.59 | 0.47 |
| Pairs of exactly 8 bytes, unsafe, with the next tag from a register | 0.67 | 0.37 | 0.83 | 0.48 |
| Pairs of up to 15 bytes as two words, unsafe | 0.53 | 0.49 | 0.66 | 0.56 |
| **The first, but pages with few pairs go to `snap`** | 0.62 | 0.49 | 0.74 | 0.54 |

The first took 1.7 to 2.4 times as long as `snap` on text, doubles and 32-bit integers. The kept one has no unsafe code, and its largest loss is 18%, on a dictionary of short strings.
I had computed 0.27 from the dependency chain; the 5 to 10% of irregular pairs probably cost the rest in mispredictions.

A filter that passes 98% of the rows spent 9% of the worker on gathering those rows by index. AVX2 permutations replace that.

CPU seconds of one worker, with its start and its requests, for 18.4 million sorted quotes under `fault-free`. They are medians of five alternating runs at a load of about 80.
The builds also differ in their operators. DuckDB ran on one thread from tmpfs, three times.

| Query | `3a963b2` | Snappy and the smaller window | And permutations | DuckDB | Ratio |
|---|---|---|---|---|---|
| ASOF join, pyarrow's files | 1.02 | 0.96 | 0.91 | 5.82 | 0.16 |
| Sums of `ts`, `bid` and `ask`, pyarrow's files | 0.57 | 0.53 | 0.52 | 0.70 | **0.74** |
| The same on DuckDB's files | 0.44 | 0.43 | 0.43 | 0.58 | **0.74** |
| Spread and depth where `condition = 'R'`, pyarrow's files | 0.49 | 0.45 | 0.41 | 0.66 | **0.62** |

An earlier round, at a load of about 30, gave the second column 9 to 12% on the first three queries. **Plain scans miss 0.4 of DuckDB's time.** A quarter of the last
query is the I/O thread, whose 330 requests DuckDB does not make, and no function has over 10%.

## Thresholds for top-k

A scan below `ORDER BY ... LIMIT` keeps the best first keys that it has emitted, and tests the threshold before costly
conjuncts, so most pages of the other columns are never decompressed. DataFusion's dynamic filter was not used: it reads all sort keys, which in
`largest_late_quotes` are most columns. That query on one worker took 0.77 s of CPU against 1.35 s on sorted files, and 1.45 against 1.50 s in arrival order (one run each,
other changes included). There nearly every page has a row above the threshold, because the threshold comes from the few rows that pass the filter.

The client finds a first threshold in the bounds. It trusts only that a bound is a bound: a row group's minimum proves that its
rows reach that value, but its maximum need not occur. So `min(ts), max(ts)` reads the first and last day of files sorted by symbol, and a quarter of the column for one day in arrival order.
The first version dropped splits without dropping their statistics, and returned a row that the filter excluded; the comparison with the undivided plan caught it.

## What is left

Decompression: zstd is 69% of the timestamp scan, 45% of a price scan, and 20 to 37% of a worker's CPU in the benchmark's
scans. DuckDB pays the same, so a bare scan costs 0.5 to 0.7 of DuckDB's. Attempts on it:

| Attempt | Result |
|---|---|
| libzstd with only single-symbol or only double-symbol Huffman tables, without its assembly loop, or built for x86-64-v3 | 0.65 to 0.73 ns per byte of timestamps; no variant beat the default |
| A Huffman loop over 8 streams (two pages at once) instead of a block's 4, on synthetic tables | 0.41 against 0.68 ns per byte at best, and 0.60 against 0.9 in the median. That would save 4 to 10% of a scan query, but needs a zstd parser of our own. Not built |
| A fifth Snappy prototype, which decodes a short literal and the following copy together | 0.54 against 0.70 ns per byte on timestamps, but 1.31 against 0.77 on text. Keeping the last 8 bytes in a register gave 0.69. Not built |
| Batches of 1,024, 2,048 or 4,096 rows instead of 8,192, to stay in the cache | No gain in six queries; 1,024 costs up to 40% more |

The decoders are compared with the crate's reader on random files and filters (`tests/scan/decoding.rs`;
1,500 seeds passed at `b051b0c`).
