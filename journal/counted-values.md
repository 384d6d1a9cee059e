# Counting values in quantiles, distinct counts and modes

## Problem

On a day of 2.9 billion quotes, [the first design](quantiles-and-distinct-counts.md) failed in three ways. A quantile committed every
value, and one of a `DECIMAL(19, 4)` difference had no brackets. Three distinct counts tripled their input, and
beside a quantile they collected whole groups. Groups by symbol and second were exchanged although the files cluster them.

The first design rejected counting because it does not shrink timestamps. But spreads, sizes and prices, the usual arguments, repeat.

## Design

- One accumulator serves quantiles, distinct counts, `mad` and `histogram`. A group lists its values in blocks of 256, and moves a block
  into a table of counts while that has at most 200 entries plus one for every 16 values. So the data decides, group by group.
- Keys have 64 bits until a value does not fit, and are then bytes. That is decided at run time, so wide decimal types stay fast.
- A state is a sorted run with counts. Summaries and collapsed runs are runs too, so the same aggregate merges them, and the bracket
  kernels need only a comparator: they work on every ordered type that is not nested.
- A large set is split into buckets after the partial aggregate, and only the first row keeps the other states. A task whose sets
  exceed its memory does the same on its disk.
- A lone count of distinct strings, tuples or timestamps still groups by its argument first; see below.

## Real size

48 machines of 2 cores, `standard`, default options, files as pyarrow writes them, the benchmark's queries on the day of 2.9 billion
quotes. One run each, with the build before the commit "Finish per-second groups in place at any width". The first four equal DuckDB's answers.

| Query | Sorted: s | CPU s | MB exchanged | Arrival: s | CPU s | MB exchanged | DuckDB CPU s |
|---|---|---|---|---|---|---|---|
| `venue_quantiles` (ee8a928: over 30 s in both) | 18.1 | 491 | 9.7 | 20.6 | 474 | 1.9 | |
| `venue_coverage` | 12.4 | 271 | 35 | 12.2 | 312 | 16 | 818 |
| `flickering_bids` | 17.5 | 338 | 576 | 23.4 | 717 | 2,595 | 353 |
| `daily_trade_statistics` | 3.9 | 47 | 323 | 5.4 | 99 | 658 | 35 |
| `latency_quantiles` (no reference) | over 35 | 626 | | 28.4 | 884 | 3,411 | |

Planning took 0.13 to 0.28 s. The scan stage took most of each query's time. The timeout's message named slow GETs of the table; its cause was not found.
The runs showed two faults, whose fixes were not measured again: cells needed 100 times each, so a day's 23,400 seconds were exchanged above
234 tasks; and 233 tasks waited 529 s to collapse 1.3 MB, because their stage was sized by an estimate.

## Each change

Worker CPU seconds for one day of 29 million quotes, `zero-latency`, sorted files unless noted. Single runs on one 32-core machine at loads of 15 to 180,
where one build varied by up to a factor of 2. Only the large differences mean something.

| Change | Query | Before | After | DuckDB |
|---|---|---|---|---|
| Counted states | `venue_quantiles` | 10.0, 63 MB | 3.3, 0.09 MB | 3.5 |
| Sets instead of copies of the rows | `venue_coverage` | 9.1, 43 MB | 3.4, 3.3 MB | 6.8 |
| Counted states | `entropy`, `mad` and `sum(DISTINCT)` by venue | 9.1 | 2.3 | 1.8 |
| Cells for time buckets, with sets | `flickering_bids` | 7.8, 77 MB | 5.3, 0 MB | 4.4 |
| Linear probing instead of hashbrown | `venue_quantiles` | 3.3 | 2.7 | 3.5 |
| Sorting rows by group before they reach their sets | Quantiles and counts by symbol, arrival order | 12.8 | 12.7 | 9.2 |
| 8,000 symbols in 65,536 rows no longer count as unique | The same | 13.7, 111 workers | 6.3, 12 workers | 9.2 |
| A table of counts for `mode` | Two modes by symbol | 4.7 | 2.3 | 1.1 |
| One look-up for all equality filters | `PIVOT` to 1,000 columns | 54 | 13 | 7.4 |
| Skipping columns without rows in a batch | The same, on 15 workers | 26 | 2.9 | 7.4 |
| `IN [list]` as `IN (..)` | `watchlist_spreads`, arrival order | 69 | 3.3 | 2.9 |
| A series in blocks of 64 | `range(90000000)` with `LIKE` | out of memory | 6.2 | 4.1 |
| Giving up on repeated rows after 512 unique ones | The same | 6.2 | 4.9 | 4.1 |

The row about unique symbols also gained from stage widths chosen at run time, which arrived in the same build.

## What went wrong

- **Sets of strings.** 29 million distinct IDs of 30 bytes took 58 CPU seconds as sets, against 12 as group keys: a key of 56 bytes is
  sorted and spilled several times. Hence the exception above. Several such counts in one query still use sets, at 4.5 times DuckDB's time.
- **Sets hid the clustering** of `count(DISTINCT venue_ts)`, and planned an exchange of 9 GB where groups need none. Timestamps joined the exception.
- **Values that do not repeat became slower.** Run side by side with ee8a928, twice: two global quantiles of unique values 3.8 to 4.0 -> 5.3 to 7.2;
  `latency_quantiles` 1.7 to 1.9 -> 2.1 to 2.7. Profiles show the sixteenth of the values that is hashed, the stable sort, and the lists of counts.

## Left

[Later work](operator-cpu-time.md) sorts runs by radix, and [divides large groups on disk](memory-outside-the-pool.md#long-rows-and-large-groups).

Over 19 aggregate queries in two layouts, chosen as hard cases, the geometric mean of worker CPU time over DuckDB's went from 1.9 to 1.3 (at different loads). The target is 0.4.

- Stop counting a group after several blocks without a repeated value, and sort runs by radix.
- Store wide keys in one arena for each accumulator. The exception for strings and tuples could then go.
- An aggregate in a cell still partitions its states and merges them again. With a verified input order it could emit each group once.
- Brackets depend on an estimate of at most 300,000 groups. If that is far too high, a group with tens of millions of distinct values fails with a memory error.
  A size condition on the committed runs could choose at run time.
- `list`, `string_agg`, and `mode`, `mad` and `histogram` of unique values fail with a memory error if one group exceeds a worker.
  An ordered `list` of 58 million rows in 8 groups on two workers got one killed. With exact sizes and smaller batches it instead reached the timeout of 60 s, at a load of 200.
