# Pruning and fetching

**Problem.** A scan should run at the link's speed, fetch at most 1.15 times the needed bytes, stay within a prefix's
5,500 requests a second, and fit in 1,769 MB whatever the size of a row group.

## Pruning

DataFusion's `PruningPredicate` says only that a container cannot match. The scan has its own evaluator, which returns the
possible truth values of each conjunct. It also proves conjuncts true, so a time range fetches its timestamps only in the
row groups at its ends, and `count(*)` over whole partitions fetches nothing. The same evaluator serves manifests, files,
row groups and pages. A float's maximum is NaN unless the file counts NaNs, which gives up pruning of `x > c` on most
files in exchange for the right answer.

## Request sizes

One connection moves 1 MiB in 18 ms, so the first requests have 1 MiB and later ones up to 8 MiB. Gaps are read through,
smallest first, up to 10% of the needed bytes.

One worker, `fault-free`, 99 million quotes, at `7cf88cf`. The link allows 300 MiB at once and then 75 MiB/s; launch takes
about 0.5 s.

| Bytes fetched | Link time | Query time |
|---|---|---|
| 487 MB | 2.2 s | 2.87 s |
| 1.1 GB | about 10 s | 11.1 s |

## The request budget

[Rate shares](rate-shares.md) have since replaced the design of this section and the next.

**Problem.** 2,000 workers joined one day on real machines with 28,000 503s and idle cores: the median task took 2.4 s, of
which 65 ms was CPU. The first design gave workers one number, the request size at which the busiest prefix would get 2,750
requests. It was computed from bytes, so it missed what makes the requests of a narrow cell: a page index, and a dictionary and
a run of pages for each column of each row group that the cell touches.

**Design.** The plan now carries the number of tasks on the busiest prefix. A task's share of the rate, times 1.5 s of burst plus
the time to consume its bytes, is its budget. Each further request costs the inverse of its share: 0.4 s at 2,000 tasks, in which a
worker's link moves 30 MB. For each unit the task tries about 200 combinations of gap and request size, and takes the
lowest sum of that delay, the longest request at 55 MiB/s, and all bytes at 75 MiB/s. The same price decides whether to read the
page index. Above 500 tasks per prefix, a plain scan no longer cuts row groups.

**Method.** One day of 38 million quotes is 1/76 of a real day, so the profile was `fault-free` with 72 reads a second, and both
versions' request limits were scaled by 76 too. 26 workers then stand for 2,000, and 8 for 600. Scratch and catalog prefixes
had the same low limit, so the scan stage's task time is the figure to trust. Three runs each, on a shared machine:

| Layout, query, workers | Mean task, ms: before | After | Slowest task: before | After | MB: before | After |
|---|---|---|---|---|---|---|
| sorted, `effective_spread`, 26 | 605-735 | 355-484 | 1,523-1,793 | 479-762 | 248 | 511 |
| sorted, `spread_by_symbol`, 26 | 327-338 | 153-178 | 772-878 | 237-321 | 133 | 96 |
| sorted, `effective_spread`, 8 | 459-464 | 528-579 | 531-590 | 594-827 | 216 | 218 |
| sorted, `message_rate`, 8 | 210-220 | 229-265 | 257-344 | 276-441 | 168 | 165 |
| arrival, `effective_spread`, 8 | 4,222-4,697 | 1,545-1,686 | 5,048-6,079 | 2,144-2,524 | 700 | 930 |
| arrival, `effective_spread`, 26 | 13,919-16,415 | 1,451-1,645 | 16,478-19,663 | 2,801-3,038 | 1,600 | 2,497 |

The figures include the pacing of 503s ([request-hedging.md](request-hedging.md)). At 600 tasks on sorted files the new version is 10 to 20%
slower; the cause was not found. In arrival order each cell reads a whole row group of every venue, 7 times the bytes of the needed columns. Only fewer cells or
an exchange would avoid that.

## The budget with more cells than row groups

`python -m benchmarks wide-join` runs 2,000 workers over 520 million sorted quotes, a twentieth of the class's size at that width, on 32 cores. The two
commits ran on different idle machines, with seeds 1 and 3. The second row omits a first run of 16.3 s.

| Commit | Seconds | Dollars | Worker CPU seconds | GET, PUT and LIST requests | Throttled |
|---|---|---|---|---|---|
| c663e83, before the budget; 3 runs | 6.7 to 6.8 | 0.33 to 0.35 | 117 to 125 | 116,000 to 123,000 | 20,700 to 27,500 |
| 673c5e0; 4 runs | 9.4 to 10.2 | 0.51 to 0.55 | 179 to 192 | 76,000 to 79,000 | 0 |

The later commit downloads 52 to 55 GB from 4.8 GB of files, or 26 MB for each worker. The budget prices bytes at a worker's own
link, which moves that in 0.35 s, but here all workers and the store share 32 cores. [Alternating runs](launch.md#2000-workers-on-32-cores)
show the same loss.

300 one-core machines showed it too. A client that divided the plan's task count, and so multiplied the budget, isolated the cause. With one day of 1.4 billion
quotes and 2,000 workers, `effective_spread` on sorted files, in three alternating rounds:

| Budget | Seconds | GB scanned | Throttled requests | Dollars |
|---|---|---|---|---|
| The prefix's rate | 8.0, 8.2, 8.0 | 41.4 | 0 | 0.28 |
| Twice that | 6.4, 6.5, 6.3 | 32.6 | up to 51 | 0.23 |
| **Four times (kept)** | 5.6, 5.1, 5.5 | 12.3 | 15,000 | 0.18 |

I had expected about a second. Paced retries make a 503 cheap, while an unneeded byte costs the store, the link and the worker. Single runs, before and after:

| Query | Before | Four times |
|---|---|---|
| sorted `spread_by_symbol` | 8.0 s (median of 20) | 7.2 s, the same bytes |
| sorted `time_weighted_spread` | 6.0 and 7.6 s under `single-partition`, 24 GB | 6.0 s, 11 GB |
| sorted `distinct_timestamps` | 5.7 s, 27 GB | 4.8 s, 6 GB |
| arrival `effective_spread`, 600 workers | 19.4 s, 100 GB | 10.6 s, 20 GB |
| arrival `effective_spread`, 2,000 workers | 37.7 s, 300 GB | **failed**, with a timeout of 42 s; the error was not recorded |

`wide-join` now takes 5.5 to 6.4 s in four runs and 13.3 s in a fifth, and downloads 4.8 GB.

Fewer workers beat every budget. With the original one, in the same three rounds, the sorted join took 3.9 to 4.4 s and 10.0 GB on 600 workers, and 3.7 to
4.4 s and 6.7 GB on the 81 that the planner chose. In arrival order, its 110 workers took 7.5 to 9.2 s and 15.4 GB.

The last row of the table is a loss. No request size can serve 2,000 cells from 175 row groups a venue: that needs another plan. Factors above four were not tried.
The factor was chosen on machines that are short of CPU and bandwidth; workers with links of their own would favour a lower one.

## Short scans

A look-up in arrival order gives each task about 50 MB, more than the first window of 32 MiB, so it took a second round of
requests of up to 8 MiB. A scan of up to 64 MiB now requests everything at once, in at least 24 requests. Medians of 7 runs, in two alternating rounds at a load of 60:

| Query | Mean task, ms: before | After | CPU s: before | After |
|---|---|---|---|---|
| `symbol_book_snapshot` | 419, 335 | 370, 252 | 0.58, 0.54 | 0.61, 0.72 |
| `symbol_venue_spreads` | 368, 278 | 397, 185 | 0.73, 0.68 | 0.83, 0.80 |
| `symbol_trades_with_quotes` | 613, 542 | 540, 454 | 1.11, 1.51 | 1.45, 1.43 |

It trades about 10% of CPU for about 15% of the task's time. The same change limited hyper's read buffers, which caused 8 to 12% of the page faults, to 128 KiB.

These look-ups do not reach half of DuckDB's CPU time. In `symbol_book_snapshot`, 60% of the CPU is the I/O thread, mostly page faults on
response bodies, 22% is zstd, and under 10% is decoding. Bytes that are in flight together cannot share memory, so a buffer pool would
not help, and huge pages cost more on these virtual machines (below). Fetching the other columns only for the pages with a match was rejected on paper: a median
symbol is in a tenth to a quarter of all pages, which would take thousands of requests.

## The scan's targets

`fault-free`, one day of 38 million quotes, `SELECT count(c), ...` of the listed columns, three runs at a load of 60 to 90.

| Target | Case | Result |
|---|---|---|
| 90% of the link | One worker, all columns in arrival order, 479 MB. The link needs 2.09 s | Task 2.12 to 2.26 s: 92 to 99% |
| 90% of decode speed | One worker, sorted `ts`, 130 MB. Decoding from memory takes 0.14 s | Task 0.40 to 0.51 s: **28 to 36%** |
| | One worker, `bid` and `ask` in arrival order, 163 MB; 0.40 s | Task 0.59 to 0.68 s: **59 to 68%** |
| 1.15 times the needed bytes | 1 to 9 columns on 1, 8 and 26 workers, both layouts | 1.00 to 1.06; more under the request budget |
| `LIMIT` stops the scan | `SELECT * ... LIMIT 10` | 0.2 to 0.3 MB of 370 to 479, on one worker |
| | The same with `ask - bid > 0.05` | 9 to 21 MB on 7 or 8 workers |

Within the link's burst, a scan misses the decode speed for two reasons. The first byte takes 30 to 100 ms. And the worker's one vCPU
also receives the bytes, at about 1 ns each with the page faults of the window, which is as much as decoding a timestamp column. The
window sizes, prefaulting and huge pages below, and the smaller read buffers above, were the attempts on that.

## The prefetch window

The I/O thread's kernel time was 8 to 47% of a worker's CPU, much of it page faults: touching and unmapping 128 MiB costs
95 to 135 ms on this virtual machine.

| Option | Result | Kept |
|---|---|---|
| A window of 16 MiB that grows to 96 MiB on stalls, against a fixed 96 MiB | Page faults of a 370 MiB scan on 2 workers: 55,000 against 90,000. No change for 26 MiB per worker. Elapsed time was lost in noise (load 300) | Yes, but from 32 MiB, since each stall costs tens of ms. That size was not measured |
| `MADV_POPULATE_WRITE` | 80 to 90 ms per 128 MiB, but 22 ms again on memory that is already mapped | No |
| Huge pages | 8 to 10 ms per 128 MiB in a loop, but 421 ms the first time. With `MIMALLOC_ALLOW_THP=1`, five benchmark queries showed no gain above the noise | No. That variable [had no effect](exchange-encoding.md#huge-pages) |

## Known waste

An ASOF join of 42 million sorted rows read 42.2 million on 8 workers, but 98.7 million on 150. The likely cause: with
fewer row groups than cells, a row group of many symbols can be cut only by time, and each page of a small symbol spans
the whole day. Page-level symbol bounds in the catalog would let the planner cut it by symbol. At 5 million rows per
worker it does not arise.

## Sizes and thresholds, at 0fd4ad3

- Within its share of the request rate, a task reads through gaps of up to 128 KiB and 10% more.
- Each task of an `ORDER BY ... LIMIT` reads its most promising files first, and stops once bounds exclude the rest.
- While a filter leaves most row groups without a row, the other columns are fetched only for those that have one. A task with less than
  64 MiB fetches everything at once.
- A row group over 48 MiB is read in parts. Without a page index it is held whole up to 15% of a default worker's memory (48 MiB on a 256 MB worker),
  and above that it is fetched twice, first to find its pages. A nested column without a page index is fetched whole with each part.
- A running query counts the retrieval fees of the storage class that each response names.

A task reads 16 to 32 MiB ahead at first, or everything if it has less than 64 MiB. That window grows to 96 MiB while responses are prompt, and shrinks to 4 MiB while they queue.

To time decoding alone:

```sh
cargo run --release -p coldq-scan --example decode_benchmark -- DIRECTORY "SELECT ts, bid FROM t WHERE symbol = 'FXXH'"
```

## What prunes, at 1bd77706

Where statistics prove a condition for every row, it is not evaluated and its columns are not fetched.

- Comparisons, `IN`, `IS NULL` and `LIKE 'prefix%'` prune, combined with `AND`, `OR` and `NOT`. Their operand is a column
  or a nondecreasing function of one, such as `ts::DATE` or `date_trunc`.
- Any deterministic expression prunes where its columns are constant, as partition columns are.
- Most writers leave NaN out of a float's bounds, so `x > 5` prunes only if the file counts its NaNs.
- Bounds also prune under `min`, `max` and an `ORDER BY ... LIMIT` of up to 20,000 rows.
- A date, timestamp or integer also prunes when it is compared with a scalar subquery, a one-row table or a variable. The scan waits for that value,
  but the bounds of a `min` or `max` prune while planning.
- A join with a `VALUES` list prunes by each of its rows while planning. So do 33 or more tuples after `IN`, or terms of `OR` that compare the same
  strings, integers, dates or timestamps.
- Bounds are ignored where their [writer](file-interpretation.md#rare-types-and-directories-at-0fd4ad3) is known to get them wrong. No answer depends on a declared sort order.
