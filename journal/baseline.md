# The baseline

Commit `0ea94ecf452e1573724e529e842639b8ac5c84e1`, tagged `baseline`, is the first complete version. Later versions are
measured against it. [docs/performance.md](../docs/performance.md) has the current figures.

## Method

| | |
|---|---|
| Machine | A virtual machine with 32 AMD EPYC cores and 125 GiB, otherwise idle. The store's directories were on tmpfs |
| Profile | `standard`, seed 1, four nodes |
| Data | 8 days of 38 million quotes: 320 million rows with the trades. 3.2 GB in 49 files sorted, 4.1 GB in 137 files in arrival order |
| Cores | 8 workers per scan or join. Each layout's workers, stand-ins and client shared 12 cores. The two layouts ran at the same time, on separate clouds |
| Runs | Three rounds of all 32 queries, each on a new cloud, without a warm-up, alternating with rounds of a later commit |
| Driver | `benchmarks/` of commit cee4d2a, which has the same queries. It charges each query only its own workers' CPU time |

```sh
git worktree add ../baseline baseline
(cd ../baseline && cargo build --release)
export COLDQ_BINARY=$PWD/../baseline/target/release/coldq
benchmark=".venv/bin/python -m benchmarks run --cores 8 --runs 1"
taskset -c 0-11 $benchmark --layouts sorted --directory /dev/shm/sorted &
taskset -c 16-27 $benchmark --layouts arrival --directory /dev/shm/arrival
wait
.venv/bin/python -m benchmarks wide-join --directory /dev/shm/wide-join
```

DuckDB's answers were computed beforehand. The rounds share one seed, so they have the same data and parameters, and
show timing noise rather than the full spread of the profile's faults.

## Figures

All three rounds together. Times are in seconds, and dollars and CPU time are means per successful query. The roofline
ratio is the geometric mean of each query's median over its roofline.

| Layout | Class | Runs | Misses | p50 | p95 | Worst | Target p95 | Dollars | Target dollars | CPU | Roofline ratio |
|---|---|---|---|---|---|---|---|---|---|---|---|
| sorted | lookup | 18 | 0 | 0.585 | 0.726 | 0.726 | 1.5 | 0.000039 | 0.001 | 0.035 | 1.24 |
| sorted | scan | 24 | 0 | 2.46 | 4.85 | 5.27 | 5 | 0.0017 | 0.002 | 15.0 | 2.21 |
| sorted | join | 54 | 3 | 2.41 | miss | miss | 10 | 0.0022 | 0.004 | 11.1 | miss |
| arrival | lookup | 18 | 0 | 0.875 | 1.41 | 1.41 | 1.5 | 0.00036 | 0.001 | 0.578 | 1.29 |
| arrival | scan | 24 | 0 | 3.14 | 6.11 | 6.19 | 5 | 0.0019 | 0.002 | 19.8 | 1.89 |
| arrival | join | 54 | 3 | 3.08 | miss | miss | 10 | 0.0025 | 0.004 | 14.0 | miss |

The single rounds, as p50 / worst. The third used about 15% less CPU time on the same work than the first, so a smaller
difference between two commits needs more rounds than these.

| Layout | Class | Round 1 | Round 2 | Round 3 |
|---|---|---|---|---|
| sorted | lookup | 0.530 / 0.726 | 0.548 / 0.694 | 0.596 / 0.695 |
| sorted | scan | 2.46 / 5.27 | 2.49 / 4.85 | 2.15 / 4.21 |
| sorted | join | 2.38 / miss | 2.44 / miss | 2.26 / miss |
| arrival | lookup | 0.784 / 1.25 | 0.984 / 1.41 | 0.677 / 1.19 |
| arrival | scan | 3.14 / 6.19 | 3.10 / 6.11 | 3.11 / 5.80 |
| arrival | join | 3.21 / miss | 3.16 / miss | 2.71 / miss |

## What fails at the baseline

186 of the 192 runs gave DuckDB's answer, and none gave a wrong one. Two queries ended with "Resources exhausted" in
every round, which makes the join class's p95 a miss on both layouts:

- `time_weighted_spread` on sorted files: a task's part of a window partition does not fit in memory.
- `top_symbol_order_imbalance` in arrival order: a sliding window over eight days of the most active symbol.

Both had passed with `--cores 4` on nearby commits. The rows per worker are the same there, but the most active
symbol is half as large.

Scans in arrival order miss their p95 target, and only look-ups are within 1.5 times the roofline.

## Each query

Medians of the three rounds, in seconds.

| Class | Query | Sorted: elapsed | CPU | Arrival: elapsed | CPU |
|---|---|---|---|---|---|
| lookup | `symbol_bars` | 0.596 | 0.0308 | 0.583 | 0.137 |
| lookup | `symbol_book_snapshot` | 0.511 | 0.0296 | 1.19 | 0.959 |
| lookup | `symbol_closing_quotes` | 0.669 | 0.0369 | 0.784 | 0.251 |
| lookup | `symbol_trades` | 0.530 | 0.0372 | 0.610 | 0.171 |
| lookup | `symbol_trades_with_quotes` | 0.694 | 0.0414 | 1.25 | 1.29 |
| lookup | `symbol_venue_spreads` | 0.602 | 0.0340 | 0.908 | 0.804 |
| scan | `daily_bid_bars` | 4.38 | 24.9 | 6.11 | 37.2 |
| scan | `feed_latency` | 2.20 | 12.1 | 1.87 | 8.98 |
| scan | `largest_late_quotes` | 2.25 | 11.5 | 3.11 | 13.3 |
| scan | `message_rate` | 1.75 | 8.37 | 1.57 | 7.22 |
| scan | `most_traded` | 0.825 | 0.893 | 0.846 | 1.39 |
| scan | `quote_quality` | 4.85 | 30.7 | 5.22 | 34.0 |
| scan | `sector_liquidity` | 3.67 | 20.3 | 5.36 | 34.1 |
| scan | `spread_by_symbol` | 2.58 | 13.7 | 4.15 | 26.9 |
| join | `bid_value_distribution` | 3.58 | 16.0 | 3.37 | 14.7 |
| join | `block_trades` | 1.23 | 0.856 | 1.23 | 0.934 |
| join | `conflicting_quotes` | 1.72 | 7.73 | 3.30 | 8.42 |
| join | `distinct_messages` | 8.33 | 53.4 | 8.29 | 55.5 |
| join | `distinct_timestamps` | 3.36 | 14.5 | 3.23 | 17.2 |
| join | `effective_spread` | 1.32 | 2.43 | 1.68 | 5.07 |
| join | `latency_quantiles` | 2.48 | 10.0 | 2.72 | 12.0 |
| join | `markouts` | 1.83 | 3.52 | 2.03 | 7.42 |
| join | `price_improvement` | 2.02 | 3.85 | 3.16 | 6.14 |
| join | `quote_bursts` | 2.59 | 12.0 | 2.30 | 11.7 |
| join | `realized_volatility` | 2.44 | 5.71 | 2.53 | 9.18 |
| join | `reordered_quotes` | 7.54 | 23.9 | 4.25 | 19.4 |
| join | `same_microsecond_quotes` | 3.30 | 19.4 | 3.63 | 23.2 |
| join | `stale_quotes` | 2.42 | 2.76 | 3.88 | 9.42 |
| join | `time_weighted_spread` | miss | miss | 4.33 | 23.1 |
| join | `top_symbol_next_quote` | 1.44 | 2.35 | 2.27 | 11.0 |
| join | `top_symbol_order_imbalance` | 1.36 | 3.38 | miss | miss |
| join | `trades_at_quote_updates` | 1.22 | 3.25 | 2.16 | 4.16 |

## 2,000 workers

One run of `wide-join` per commit, on all 32 cores: an ASOF join with a group-by over about 520 million quotes, on eight
nodes under `standard`. Both answers were right, and all checks passed.

| | Baseline | cee4d2a |
|---|---|---|
| Elapsed seconds | 10.5 | 6.6 |
| Dollars | 0.70 | 0.34 |
| Worker CPU seconds | 213 | 122 |
| Invocations by workers, of all | 1,957 of 2,157 | 1,809 of 2,007 |
| Seconds until 99% of the workers ran | 1.43 | 2.00 |
| Exchange levels | 2 | 2 |
| GET, PUT and LIST requests | 233,000 | 121,000 |
| Throttled requests | 6,610 | 25,416 |
| Slow, duplicated, crashed and paused workers | 25, 23, 4, 2 | 24, 21, 4, 2 |
| Latest exit of an unpaused worker, in seconds | 0.78 | 0.83 |
| Scratch objects left | 0 | 0 |

## The first comparison

The alternating rounds ran commit `cee4d2afc62e80f8889c4fea9a6866b8783e7071`. It answers `time_weighted_spread`, and
still fails `top_symbol_order_imbalance` in arrival order. Its median times are mostly within the baseline's noise.

| Layout | Class | Misses | p50 | p95 | Worst | Dollars | CPU | Roofline ratio |
|---|---|---|---|---|---|---|---|---|
| sorted | lookup | 0 | 0.558 | 0.778 | 0.778 | 0.000039 | 0.036 | 1.19 |
| sorted | scan | 0 | 2.47 | 4.06 | 4.17 | 0.0014 | 12.8 | 2.01 |
| sorted | join | 0 | 2.25 | 6.88 | 7.32 | 0.0020 | 9.98 | 3.40 |
| arrival | lookup | 0 | 0.901 | 1.32 | 1.32 | 0.00039 | 0.595 | 1.40 |
| arrival | scan | 0 | 3.40 | 5.53 | 5.82 | 0.0017 | 17.4 | 1.96 |
| arrival | join | 3 | 2.73 | miss | miss | 0.0024 | 12.9 | miss |

## The baseline again

Three more rounds of the baseline, on another machine of the same kind, alternated with commit c663e83.
The same two queries failed, the second in the merge phase of DataFusion's sort. The
classes' medians differed from those above by up to 11%, and the p95 of scans in arrival order was 5.32 s instead of 6.11 s.
Figures of two commits are therefore comparable only if their rounds alternated on one machine.

## Commit c663e83 and commit 673c5e0

Each alternated with the baseline on its own machine, the first with seed 1 and the second with seed 3, so the baseline's
medians show how comparable they are.

| Layout | Class | c663e83: p50 | p95 | CPU | Baseline p50 | 673c5e0: p50 | p95 | CPU | Baseline p50 |
|---|---|---|---|---|---|---|---|---|---|
| sorted | lookup | 0.53 | 0.73 | 0.033 | 0.53 | 0.48 | 0.66 | 0.034 | 0.52 |
| sorted | scan | 2.34 | 4.48 | 13.1 | 2.44 | 1.86 | 3.53 | 11.0 | 2.51 |
| sorted | join | 1.96 | 5.74 | 8.07 | 2.38 | 1.23 | 2.89 | 4.48 | 2.26 |
| arrival | lookup | 0.88 | 1.28 | 0.55 | 0.97 | 0.71 | 1.11 | 0.59 | 0.78 |
| arrival | scan | 3.17 | 5.54 | 17.9 | 3.21 | 2.81 | 4.31 | 14.2 | 2.93 |
| arrival | join | 2.49 | 9.22 | 11.7 | 2.97 | 1.61 | 3.10 | 6.21 | 2.97 |

One query's CPU ratio to DuckDB got much worse: `block_trades` went from 1.30 and 1.25 to 2.45 and 1.85. It was not profiled.
