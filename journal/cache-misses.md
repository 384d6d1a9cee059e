# Cache misses of workers at 26,000 symbols

## Problem

The slowest queries over all quotes cost workers 100 to 300 ns for each quote, of which a plain scan is about 60.

## Method

pyarrow's layouts at the density of a real day, with 26,000 symbols. Arrival order has 473 s of all venues (50.5 million quotes), and the sorted
files every 64th symbol (71.9 million). Each query ran as `coldq query --workers 4 --stats` under `zero-latency` with `stage_latency_seconds` 0.003, so a task
has 12.6 or 18 million quotes. `perf` sampled the workers of 53 benchmark queries and 12 new model-written ones. The 32-core machine was shared, at loads of 40 to 140, so
equal runs differ by up to 20%. Figures are worker CPU seconds, or nanoseconds for each quote from the samples.

| Share of all samples at 588448e6, arrival order | |
|---|---|
| The kernel on the compute thread, mostly page faults | 11% |
| The I/O thread | 9% |
| `memmove` and the rest of the C library | 7% |
| Key tables | 9% |
| Finding and copying ASOF matches | 9% |
| Snappy; gathers from dictionaries | 4%; 4% |
| The free lists of the allocator's small blocks | 1.5% |

Outside Snappy, most samples of the hot loops were on loads. A C loop under the same load gave the limits: a new byte costs 0.8 ns, and an independent random load 2 ns in 1 MB,
8.5 ns in 4 MB and 22 to 37 ns beyond 16 MB. A sequential cache line costs 1 ns up to 4 MB and 11 ns beyond. So the number of cold lines and pages matters, and 128-bit arithmetic hardly does.

## Result

Medians and ranges of three alternating runs against 588448e6. The answers were equal.

| Query | Layout | Before | After |
|---|---|---|---|
| `lag` of the mid price by symbol and venue | arrival | 14.1 (12.7 to 14.7) | 11.5 (10.6 to 11.6) |
| Running maximum by symbol | arrival | 10.4 (10.3 to 11.8) | 9.0 (8.5 to 9.7) |
| | sorted | 6.7 (6.6 to 7.1) | 5.3 (5.2 to 5.4) |
| `time_weighted_spread` | sorted | 6.2 (6.2 to 6.8) | 5.3 (4.7 to 5.5) |
| `spread_by_time_since_trade` | arrival | 10.3 (9.6 to 10.3) | 8.4 (8.3 to 8.4) |
| `effective_spread` | arrival | 7.0 (6.1 to 7.5) | 6.5 (6.2 to 6.7) |
| `markouts` | arrival | 11.4 (10.9 to 11.5) | 10.5 (10.4 to 11.6) |
| Two quantiles and a distinct count by symbol | arrival | 8.0 (7.9 to 8.8) | 7.1 (6.9 to 7.4) |
| Bars of a second | arrival | 8.2 (7.8 to 8.3) | 7.7 (7.4 to 7.9) |
| `spread_by_symbol` | arrival | 3.4 (3.3 to 3.5) | 3.3 (3.2 to 3.5) |

## Each change

| Change | Evidence |
|---|---|
| A window's sort packs each batch into two or three words a row, as offsets from each column's minimum. It reserves those bytes | Single runs of tasks that spilled before: a moving average 54.6 to 20.2 (arrival), and the `lag` 38.3 to 7.0 (sorted; with the next three changes). Without a spill, 0.89 and 1.06 of the time |
| The slices of a chunk are prefetched 32 at a time, first one line of each page | Reading them: 24 to 15 ns |
| The compute thread reuses the block that it freed last, from a cache of up to 4 MB | Two runs of three queries: 0.88, 0.98 and 1.07 of the time in arrival order, and 0.89, 0.93 and 0.98 sorted |
| ASOF joins prefetch the slots of 64 keys at a time, and the targets of the rows that they group | Matching in `effective_spread`: 38 to 27 ns |
| With the quotes on the left, each key remembers the interval of its last match | Matching: 55 to 36 ns |
| Key look-ups run in blocks of 128 rows, and prove without a branch that a key is absent | Present keys: about a tenth less. The join of `wide_spread_episodes`: 31 to about 20 ns |
| The sets of quantiles are prefetched 64 at a time | Two runs: 7.05 to 6.52 |
| `min` and `max` take no branch while a batch adds many groups | Bars of a second, two runs: 8.31 to 6.87. The table above shows less, so much of that is noise |

## What failed

| Attempt | Result |
|---|---|
| ASOF rows go directly to their slots, by a search of 8 positions without a branch, and are not grouped by key | 52 ns against 38, with prefetches 16 rows ahead or in blocks of 128. Each row then misses in the cursors, the left times and the slots, while grouping misses once for each key. Compacting every 32,768, 131,072 or 262,144 rows made no difference |
| The same search with the quotes on the left | 52 ns against 55 |
| One prefetch a few slices or rows ahead, inside the working loop | No gain. The samples moved to the prefetch, as if address translations overlap only when they are adjacent |
| 160 chunks instead of 400; prefetching a chunk's column before gathering from it | 1.02 and 1.00 of the time; 1.01 and 0.98 |

## What is left

- An ASOF join could sweep the left rows in time order, with one word for each key. By the limits above, matching would take about 12 ns. It needs a second index, and the present one for right rows in no order.
- Copying the matched right rows takes 20 to 30 ns.
- The I/O thread has 9% of the samples in arrival order and 19% on sorted files. Its largest parts are page faults, the socket's copy and one further `memmove`.
- A window's sort beyond memory still costs five times as much as one in memory.
