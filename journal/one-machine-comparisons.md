# Comparisons on one idle machine

## Problem

Work at real size can slow small queries unnoticed, and DuckDB's ASOF joins do not fit a machine at real size. Each of the first three comparisons had its own virtual machine with 32 AMD EPYC cores,
`standard`, seed 9 and the store on tmpfs. Several `python -m benchmarks run --runs 1 --nodes 2` ran at once, each with half of the queries on one layout. No answer differed from DuckDB's.

## `2b3125b` against `ee8a928`

Three alternating rounds of the 64 open queries on the pyarrow layouts, with a timeout of 15 s. Eight clouds shared the cores, which were half busy, so single times are noisy.
Ratios are geometric means of new over old, on the queries that both answered.

| `--real-size` | Layout | Timeouts of 192, old and new | Time | CPU | Dollars | Time of look-ups | Of scans | Of shuffles |
|---|---|---|---|---|---|---|---|---|
| 0.002 | sorted | 6, 0 | 0.88 | 1.00 | 0.91 | 0.98 | 1.05 | 1.12 |
| 0.002 | arrival | 7, 0 | 0.85 | 0.78 | 0.53 | 1.03 | 1.15 | 0.88 |
| 0.015 | sorted | 9, 0 | 0.84 | 0.88 | 0.82 | 0.97 | 0.90 | 0.98 |
| 0.015 | arrival | 8, 0 | 0.80 | 0.71 | 0.44 | 0.96 | 1.14 | 0.90 |

The clearest regressions were `bid_value_distribution`, from 8.3 to 15.5 CPU seconds, and narrower plans in arrival order: `correlated_pairs` went from 9 workers to 4, and `spread_by_symbol` from 36 to 18.

## `6d95d84` against `ee8a928` and peers

`--real-size 0.0167`, with each of four clouds confined to 8 cores: the data per core of a real-size run on 480 cores. Three rounds were planned, but the time ran out after **one**.

| | `sorted-pyarrow` | `arrival-pyarrow` |
|---|---|---|
| Failures of 64, old (15 s) and new | 1, 0 | 1, 0 |
| p50 and p95 seconds, old | 1.47, 4.46 | 2.30, 8.41 |
| The same, new | 1.52, 2.70 | 1.71, 3.89 |
| Time, new over old | 0.92 | 0.80 |
| The same for look-ups, scans, joins, shuffles, studies | 1.08, 0.89, 1.01, 0.95, 0.86 | 1.11, 1.07, 1.05, 0.79, 0.66 |
| The same for queries that took over 4 s | 0.40 (4 queries) | 0.34 (9 queries) |
| Total dollars, old and new | 0.181, 0.114 | 0.599, 0.152 |
| Billed over CPU time, old and new | 5.5, 4.7 | 9.2, 4.6 |

On 63 queries, CPU time was 0.87 and 0.68 of the old build's. Dollars were 0.34, against a target of 0.25, and the slow queries missed their target of 0.33.
At real size, 12 held-out queries took 0.35 and 0.60 of DuckDB's CPU time on sorted files, and up to 6.2 times.

Selecting slow queries by the same single run favors the new build. `bid_value_distribution` is back at 8.2 CPU seconds. The two narrow plans remain: 1.59 to 2.89 s, and 2.42 to 2.98 s.
`trades_at_quote_updates` takes 40 to 50% more CPU time than at `ee8a928` on both layouts.

The peers read local copies from the page cache, once each. For CPU time they had four threads and 30 s, and for elapsed time the same 8 cores and 10 s. A query that a peer
failed, lacked or did not finish is left out. Elapsed times cover the held-out queries and the start of a shuffled list of the others. The ratios are coldq's time over the peer's, with the query count.

| Peer | CPU, sorted | CPU, arrival | Elapsed, sorted | Elapsed, arrival |
|---|---|---|---|---|
| DuckDB | 0.40 (78) | 0.51 (76) | 1.37 (30) | 1.10 (24) |
| ClickHouse | 0.40 (60) | 0.53 (59) | 1.31 (20) | 1.42 (13) |
| Polars | 0.54 (20) | 0.83 (20) | 1.67 (3) | 1.78 (2) |
| The best of each query | 0.53 (79) | 0.63 (78) | 1.71 (30) | 1.43 (24) |
| The same, ASOF joins other than look-ups | 0.16 (13) | 0.24 (12) | 0.62 (5) | 0.55 (4) |
| The same, scans | 0.81 (8) | 1.06 (8) | 1.86 (2) | 2.38 (2) |

This was the held-out queries' first run on coldq, and all 30 answered. Nothing was tuned afterwards. Over the 13 that took DuckDB more than 2 CPU seconds, coldq took 0.33 of its time on each layout.
The worst is `h08`, a band join with one event per symbol, at 2.1 on both; sorted `h14` is at 1.6. The open queries above 2 s are at 0.36 and 0.46, so tuning on them shows no advantage.

## `7abc835` against the baseline `0ea94ec`

The first 32 queries with `--cores 4` on the generator's layouts, with four clouds on 8 cores each and a timeout of 12 s. My limit of 130 s for a round was too short for this machine and discarded
9 of the 24 reports, so a query has one to three runs.

| Layout | Runs, old and new | Time, new over old | CPU | Dollars | Time of look-ups, scans, joins, shuffles |
|---|---|---|---|---|---|
| sorted | 64, 80 | 0.67 | 0.61 | 0.70 | 1.16, 0.75, 0.66, 0.45 |
| arrival | 32, 64 | 0.61 | 0.59 | 0.70 | 0.86, 0.70, 0.65, 0.40 |

In the last round the virtual CPUs waited 174 and 63 s for their host, and **each build failed one run** in arrival order: the baseline timed out on `distinct_messages`,
and `7abc835` on `markouts`, where the store did not answer. Its other run took 1.55 s. I did not confirm that the host was the cause.

## `1e13ceb6` against `75e2dba`

Task division, waves and the tick operators had each been measured on a loaded machine, but never together against `75e2dba` on an idle one.

### Method

The figures from here on come from four virtual machines, each with 32 AMD EPYC cores, 128 GiB, release builds, `standard`, seed 43 and the store on tmpfs. Each comparison stayed on one machine.
Both builds ran under the newer commit's harness, queries and stand-ins, with default options and a new cloud for each round. The two layouts ran at once on 16 cores each, which gives a core the data of a real-size run on 480 cores.

```sh
benchmark=".venv/bin/python -m benchmarks run --real-size 0.0333 --seed 43 --nodes 2 --runs 3 --timeout 20
    --held-out --queries lookup $names --binaries ../old/target/release/coldq target/release/coldq"
taskset -c 0-15 $benchmark --layouts sorted-pyarrow --directory /dev/shm/sorted &
taskset -c 16-31 $benchmark --layouts arrival-pyarrow --directory /dev/shm/arrival
```

`$names` are the 40 files of `benchmarks/queries/held_out` other than `h01` to `h15`. A script called the functions of this command, and those of `peers`, so that DuckDB's answers were computed in parallel and each peer had a timeout.
The last day has 97 million quotes. CPU time and dollars are the stand-ins' metering. A ratio is the geometric mean over the queries, of each query's median.

### Held-out queries

All 552 runs answered, with DuckDB's answers.

| Layout | Build | p50 s of each round | p95 s | Worst s | CPU s | Dollars |
|---|---|---|---|---|---|---|
| sorted | old | 1.86, 1.86, 1.87 | 4.82, 3.50, 4.44 | 5.26, 5.47, 4.64 | 432, 439, 466 | 0.142, 0.141, 0.149 |
| sorted | new | 1.91, 1.67, 1.65 | 3.77, 3.21, 3.83 | 4.43, 4.83, 4.51 | 410, 446, 436 | 0.129, 0.135, 0.134 |
| arrival | old | 2.34, 2.28, 2.54 | 4.34, 5.07, 4.63 | 4.78, 5.47, 5.34 | 680, 687, 724 | 0.229, 0.226, 0.225 |
| arrival | new | 2.31, 2.44, 2.45 | 4.58, 4.91, 4.83 | 4.89, 6.01, 5.56 | 692, 767, 751 | 0.198, 0.206, 0.209 |

| New over old, as sorted and arrival order | Time | CPU | Dollars |
|---|---|---|---|
| 40 held-out queries | 0.97, 1.00 | 0.93, 0.97 | 0.90, 0.91 |
| Six look-ups | 1.01, 1.01 | too small to resolve, 1.02 | too small to resolve, 0.99 |

The look-ups' medians were 0.45 and 0.95 s before, and 0.47 and 0.78 s now. Their worst runs were 0.62 and 1.83 s, and 0.61 and 1.47 s.

**The new build is not measurably faster at this size.** Only the dollars lie outside the old build's range on both layouts. One query gives that gain: without it, the total is 1% lower on sorted files and 2% higher in arrival order.
In arrival order, total CPU time is 6% higher. The old build has neither a timeout nor a long tail here, so this run cannot show what division gains on 480 cores.

Of the first round's 80 dry runs, 75 estimated the metered dollars within a factor of three, 78 the elapsed time and 76 the bytes scanned. The median estimate is 0.79 and 0.72 of the dollars, and the extremes are 0.33 and 6.5.
One estimate of bytes is 53 times too high. All 12 look-ups are within a factor of 1.7.

### Peers

The peers ran once on cached local files. For CPU time, they ran on the same machine as `1e13ceb6`, eight at a time, with four threads, 30 s and 12 GB for DuckDB.
For elapsed time, they had 16 threads and 8 s, on another machine, beside one round of `7d88b460`. A time limit ended that pass after about two thirds of a shuffled list.

| coldq over | CPU, sorted | CPU, arrival | Elapsed, sorted | Elapsed, arrival |
|---|---|---|---|---|
| DuckDB | 0.36 (36) | 0.53 (33) | 1.32 (23) | 1.55 (20) |
| ClickHouse | 0.50 (9) | 0.72 (9) | 3.42 (6) | 3.21 (5) |
| The better of both | 0.41 (36) | 0.56 (33) | 1.44 (23) | 1.61 (20) |
| The same, where it needs over 2 s | 0.34 (28) | 0.48 (28) | 0.64 (12) | 0.72 (10) |
| The same, worst query | 1.2 | 2.7 | 22 | 12 |

The target of 0.35 is missed. Three queries exceed 1.5, all in arrival order, and each takes the peer under 3 CPU seconds. Times were recorded to 0.1 CPU seconds, so ratios of the smallest queries are coarse.
DuckDB timed out on 4 and 7 queries with four threads, and on 4 and 6 with 16. Omitting those favors the peers. The harness's translation for ClickHouse ended in an error on 30 queries, and Polars has no version of any.

That round of `7d88b460` had a p50 of 1.90 and 2.40 s, a p95 of 3.81 and 4.72 s, a worst run of 4.58 and 6.01 s, and no failure. One query had no reference answer there.

### Open queries: `383f3df6` against `75e2dba`

The same method, with a timeout of 15 s for the old build. No answer was wrong. The old build timed out once, on `consolidated_spread_duration` in arrival order.

| New over old, as sorted and arrival order | Rounds | Time | CPU | Dollars |
|---|---|---|---|---|
| `analysis` | 3 | 0.93, 0.97 | 0.91, 1.02 | 0.92, 0.99 |
| `lookup` | 3 | 1.07, 1.09 | too small to resolve, 0.97 | too small to resolve, 1.05 |
| `scan` | 1 | 1.00, 0.95 | 1.14, 1.02 | 1.09, 1.08 |
| `join` | 1 | 0.87, 1.14 | 0.95, 1.20 | 0.93, 1.20 |
| `shuffle` | 1 | 1.03, 1.13 | 1.08, 1.06 | 1.03, 1.04 |

The p95 of `analysis` fell from 7.23 and 9.08 s to 3.53 and 5.33 s, all through `consolidated_spread_duration`. Several queries took more CPU time in arrival order:

| Query | Old CPU s | New CPU s |
|---|---|---|
| `parkinson_volatility` | 15.8, 18.6, 17.3 | 22.0, 27.2, 29.0 |
| `realized_spread_by_size` | 18.8, 21.7, 20.9 | 27.8, 28.6, 35.9 |
| `quote_response_time` | 16.1, 13.4, 14.1 | 14.3, 18.7, 18.8 |
| `effective_spread`; `markouts`; `stale_quotes` | 16.6; 22.8; 21.1 | 23.6; 32.1; 33.6 |
| `sector_liquidity`; `reordered_quotes` | 29.7; 30.7 | 40.0; 46.5 |

My guess of wider plans was wrong. Tasks were divided while all their peers waited for cores alike, which `a1932478` addresses. These queries were not timed here again. The held-out queries' CPU time in arrival order went from 799 s at `7d88b460` to 692 to 767 s, but on different machines.

### TPC-H and TPC-DS

`383f3df6`, with `python -m benchmarks tpc SUITE --scale-factor 10`, whose profile is `fault-free`. Four processes ran a quarter of the queries each, on 8 cores. Figures are worker CPU time over DuckDB's, and no query meets the target of 0.8.

| Suite | Runs | Geometric mean | Ratio of totals | Worst queries |
|---|---|---|---|---|
| TPC-H, 22 queries | 3 | 1.57 | 1.60 | 5: 2.73; 22: 2.50; 2: 2.14; 15: 2.03; 10: 1.97 |
| TPC-DS, 98 queries | 1 | 2.19 | 2.48 | 40: 11.9; 17: 11.6; 25: 9.5; 32: 8.0; 37: 7.7 |

Queries 4, 67, 11, 64 and 78 of TPC-DS lose the most seconds. Query 71 is omitted: the check failed on the order of `t_minute` in 14 of 9,655 rows. That column is no sort key of the query.
The harness compares the order of all columns when a sort key is not named in the result, so it does not allow this query's ties. All other answers equal DuckDB's.

### Planning

`python -m benchmarks plan-archive --held-out`, with the median of three dry runs for each of 25 queries. The target is 0.5 s.

| Files | Commit | Queries within the target | Median query | Worst query | Worst run |
|---|---|---|---|---|---|
| 206,280 | `7d88b460` | 25 | 0.26 s | 0.48 s | 0.66 s |
| 1,041,120, with `--rows-per-file 1580000` | `74b96536` | 16 | 0.35 s | 0.95 s | 1.01 s |

## `7d88b460` against the baseline `0ea94ec`

The baseline's 32 queries with `--cores 4` on the generator's layouts, in three alternating rounds. Four clouds had 8 cores and half of a layout's queries each. All 384 runs gave DuckDB's answer.

| Layout | Build | p50 s of each round | p95 s | Worst s | CPU s | Dollars |
|---|---|---|---|---|---|---|
| sorted | baseline | 2.07, 2.07, 2.02 | 5.40, 6.12, 5.74 | 7.27, 8.14, 6.66 | 164, 191, 168 | 0.025, 0.027, 0.027 |
| sorted | new | 1.18, 1.15, 1.12 | 2.83, 4.30, 3.75 | 3.12, 4.34, 4.29 | 76, 83, 79 | 0.014, 0.015, 0.016 |
| arrival | baseline | 2.28, 2.64, 2.30 | 5.97, 6.58, 6.51 | 6.81, 8.22, 6.85 | 214, 240, 209 | 0.031, 0.031, 0.030 |
| arrival | new | 1.39, 1.46, 1.49 | 3.23, 4.90, 3.61 | 4.28, 5.55, 3.93 | 107, 116, 106 | 0.019, 0.020, 0.020 |

| Layout | Time, new over old | CPU | Dollars | Time of look-ups, scans, joins, shuffles |
|---|---|---|---|---|
| sorted | 0.67 | 0.53 | 0.66 | 1.03, 0.86, 0.74, 0.40 |
| arrival | 0.64 | 0.62 | 0.69 | 0.83, 0.72, 0.73, 0.44 |

These are about the ratios that `7abc835` had.
