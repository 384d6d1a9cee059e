# Sorting for windows, and more functions in cells

Figures are worker CPU seconds for one day of 38 million quotes, with 8 workers under `zero-latency`, as sorted files /
arrival order. The machine was shared, at a load of 30 to 100 on 32 cores, so equal runs differ by up to 20%. They are
single runs unless several are given, and the later ones include faster key tables and decoders.

## Problem

`time_weighted_spread` took 5.4 / 13.0 s, over twice the ASOF join of the same rows. The general sort gathered rows from
the whole input in random order. The window and its boundary step then each compared the keys again and copied the rows.

## The sort

| Option | Verdict |
|---|---|
| Stream sorted files, and verify the order | A violation can arrive after rows were emitted |
| Time slices of all keys, in the cache | Needs state for 8,000 keys between slices, for every function |
| Scatter each column to its final position | Every write misses the cache, because each venue's file passes over all keys |
| Key identifiers; chunks of the sorted order; group each batch by chunk | Chosen. One path for every layout and type |

| Change, on `time_weighted_spread` | Sorted | Arrival |
|---|---|---|
| Before | 5.0, 5.8 | 13.1, 12.8 |
| Chunks; key columns stored once; partition starts passed along with the rows | 4.4 | 9.0 |
| Decimals stored in 8 bytes; slices concatenated and then gathered in the cache; runs of one key assigned at once | 3.4 | 6.1 |
| All changes, alternating with the old version (4.9, 4.8, 4.7 / 12.9, 10.6, 12.0) | 3.0, 2.6, 2.9 | 5.6, 4.8, 4.6 |

The first version gained less than expected, for two reasons. A new page costs about 0.75 ns for each byte on this
machine, so the size of the stored rows matters more than the comparisons. And Arrow's `interleave` spent 12% of the
time on 600 source arrays with 20 rows each. Page faults are still about a fifth of the profile. Nothing else is above
11%.

## Plans

| Query | Cause | Change | Before | After |
|---|---|---|---|---|
| `top_symbol_order_imbalance`, arrival order | `symbol = 'X'` was estimated at 1/8,000 of the rows, so cells looked useless and one task got every row | Boundary rows are compared with the scanned rows: if few pass, any plan is cheap | 5.1 | 2.9 |
| `reordered_quotes`, sorted files | Time slices made each of 8 tasks read the whole day, 1,537 MB | Rereading counts three times in the cost. Sampled ranges then took 8.9 s, and hash partitions read 276 MB and exchanged 333 MB | 9.3 | 7.0 |
| `ntile` by trade size, arrival order | Cells assumed uniform sizes: the slowest task took four times the mean | Overlapping bounds are trusted only for times | 2.5 | 1.7 |

## Functions

| Function | Change | Before | After | DuckDB |
|---|---|---|---|---|
| `QUALIFY row_number() = 1` | Each task keeps a heap of the best first order keys for each key, and drops other rows | 6.5 / 8.3 | 1.0 / 1.7 | 9.7 / 13.1 |
| `rank() <= 3` by symbol and venue | The same | 13.2 / 15.8 | 2.7 / 5.2 | 21.7 / 23.4 |
| Sliding `stddev`, 5.7 million trades | Two stacks over the aggregate's own merge rule | 4.3 / 5.7 | 1.3 / 1.9 | 2.6 / 3.4 |
| Sliding `median`, 1.9 million trades | Each frame is copied and becomes one group of the grouped accumulator | 15.0 / 18.0 | 2.4 / 2.9 | 1.3 / 2.3 |
| `rank` | Peers as a bitmap instead of a list of ranges; includes the new sort | 3.5 / 7.5 | 2.1 / 4.0 | 5.3 / 10.2 |
| `dense_rank` | Summaries of cells instead of an exchange of all rows; includes the new sort | 6.3 / 8.2 | 3.3 / 6.0 | 6.4 / 10.2 |
| `first_value` | The same | 9.1 / 12.2 | 3.6 / 5.9 | 11.5 / 15.0 |
| Forward fill by `last_value(.. IGNORE NULLS)` | The same | 11.1 / 15.5 | 7.9 / 13.2 | 13.4 / 17.2 |

The last three sort twice, because their first pass is a window too. That costs less than the exchange, and divides a
frequent key. `ntile`, `percent_rank` and `cume_dist` became formulas of a rank and a count, which gains no CPU time
but lets them run in cells and beyond memory. The median still takes time in proportion to its frame; a sorted frame
that is updated for each row was not built.

A window above a window, or above an ASOF join, can now keep the lower cells. The rows are committed once and read by the
task with the same index, and the few late rows are routed to their cells. With 8 workers this is no faster than hash
partitions (8.3 / 10.6 s against 6.9 / 8.8 s, under a higher load). It is chosen because no task gets a whole frequent key,
and because at large widths it replaces sampling and two exchange levels. That was not measured.

## Skew

Median seconds of five runs under `fault-free`, with `--distribution uniform` and with a top symbol of 10%. The skewed data
has 8% more rows.

| Query | Sorted: uniform | 10% | Ratio | Arrival: uniform | 10% | Ratio |
|---|---|---|---|---|---|---|
| `time_weighted_spread` | 0.98 | 0.97 | 0.99 | 1.43 | 1.45 | 1.01 |
| `effective_spread` | 0.92 | 0.90 | 0.98 | 1.43 | 1.45 | 1.01 |
| Band join of 100 ms | 0.86 | 0.89 | 1.03 | 1.47 | 1.37 | 0.93 |

The CPU time of the slowest task rises by 1.15, 1.16 and 1.21 times on sorted files, and not at all in arrival order.
A running `stddev`, `nth_value`, `lag(.. IGNORE NULLS)` and `GROUPS` frames still give a partition to one task.
