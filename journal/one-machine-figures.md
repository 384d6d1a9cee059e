# Figures of `673c5e0` on one machine

Unless a section names another, these figures are for commit `673c5e0` with seed 3 under the `standard` profile, on an otherwise idle virtual machine with
32 AMD EPYC cores and 125 GiB. The store is on tmpfs. They come from the stand-ins, not from AWS. Bold marks an unmet target.

[Benchmark](../docs/benchmark.md) defines the queries, the columns and the roofline. [Another entry](many-machine-figures.md) has the figures and targets for many
machines, launch, stragglers, the cold bucket and Trino.

## Time and cost per class

The data is sized for 8 cores: 8 days of 38 million quotes, 3.2 GB sorted and 4.1 GB in arrival order. Scans and joins get
8 workers. Each layout's workers, stand-ins and client share 12 cores.

```sh
scripts/install-dependencies peers
cargo build --release
benchmark=".venv/bin/python -m benchmarks run --cores 8 --seed 3"
taskset -c 0-11 $benchmark --runs 1 --layouts sorted --directory /dev/shm/sorted --output sorted.json &
taskset -c 16-27 $benchmark --runs 1 --layouts arrival --directory /dev/shm/arrival --output arrival.json
wait
```

The table combines three such rounds, without a warm-up, which alternated with three of the
[`baseline`](baseline.md) commit. The baseline's figures are in parentheses. All 192 answers equal DuckDB's; the
baseline fails one join per layout. Times are in seconds, and dollars and CPU time are means.

| Layout | Class | p50 | p95 | Target p95 | Worst | Dollars | Target dollars | CPU | p50 over roofline, target 1.5 |
|---|---|---|---|---|---|---|---|---|---|
| sorted | lookup | 0.48 (0.52) | 0.66 (0.76) | 1.5 | 0.66 (0.76) | 0.00004 (0.00004) | 0.001 | 0.034 (0.037) | 1.06 (1.12) |
| sorted | scan | 1.86 (2.51) | 3.53 (4.53) | 5 | 3.63 (4.57) | 0.0014 (0.0016) | 0.002 | 11.0 (15.0) | **1.64** (2.18) |
| sorted | join, shuffle | 1.23 (2.26) | 2.89 (miss) | 10 | 3.31 (miss) | 0.0012 (0.0020) | 0.004 | 4.48 (10.8) | **1.97** (miss) |
| arrival | lookup | 0.71 (0.78) | 1.11 (1.27) | 1.5 | 1.11 (1.27) | 0.00043 (0.00034) | 0.001 | 0.59 (0.53) | 1.07 (1.27) |
| arrival | scan | 2.81 (2.93) | 4.31 (6.07) | 5 | 4.51 (6.43) | 0.0016 (0.0020) | 0.002 | 14.2 (20.0) | **1.65** (2.11) |
| arrival | join, shuffle | 1.61 (2.97) | 3.10 (miss) | 10 | 3.12 (miss) | 0.0014 (0.0025) | 0.004 | 6.21 (13.9) | **2.23** (miss) |

For scans and joins, every round's median is below every baseline round's. For look-ups, the ranges overlap. A class has only
18 to 54 runs, all with one seed, so its p95 mostly shows its slowest query and not the profile's rare faults.

## CPU time against peers

```sh
.venv/bin/python -m benchmarks peers --cores 8 --seed 3 --layouts sorted --report sorted.json --directory /dev/shm/sorted
```

Geometric means of the workers' median CPU time over the peer's, as sorted, arrival. Each peer ran each query once on the same
data on four threads, with four such processes at a time. DuckDB ran on the same machine as coldq. ClickHouse and Polars ran on
another of the same kind, confined to 16 cores, while the client benchmark used the others.

| Peer | Look-up | Scan | Join | All |
|---|---|---|---|---|
| DuckDB, 32 queries; target 0.5 for all | 1.13, 1.33 | 0.52, 0.61 | 0.44, 0.49 | **0.55**, **0.63** |
| ClickHouse, 32 queries | 1.25, 1.51 | 0.48, 0.54 | 0.46, 0.44 | 0.56, 0.58 |
| Polars, 20 queries | 1.41, 2.26 | 0.69, 0.74 | 0.59, 0.57 | 0.74, 0.81 |

DuckDB is unusually slow in `message_rate` and `stale_quotes`; without them its last column is 0.63, 0.74. ClickHouse is
unusually slow in `daily_bid_bars` and `stale_quotes`.

| ASOF query, CPU time over DuckDB's | Sorted, target 0.25 | Arrival, target 0.5 |
|---|---|---|
| `effective_spread` | 0.23 | 0.26 |
| `markouts` | 0.11 | 0.12 |
| `price_improvement` | **0.27** | 0.35 |
| `stale_quotes` | 0.04 | 0.03 |
| `top_symbol_next_quote` | 0.21 | **0.54** |

## Skew

The first command, with `--days 1 --runs 5` and `--top-symbol-percent 0` or `10`. Median seconds; every answer was right. The
target is a ratio of at most 1.3.

| Query | Sorted: uniform | 10% | Ratio | Arrival: uniform | 10% | Ratio |
|---|---|---|---|---|---|---|
| `effective_spread` (join) | 1.03 | 1.12 | 1.09 | 1.40 | 1.51 | 1.08 |
| `daily_bid_bars` (bars) | 0.75 | 0.70 | 0.93 | 0.85 | 0.84 | 0.99 |
| `time_weighted_spread` (window) | 1.07 | 1.16 | 1.08 | 1.33 | 1.55 | 1.17 |

## 2,000 workers on one machine

`python -m benchmarks wide-join --seed 3 --runs 5` joins a day's trades with about 520 million quotes (4.8 GB of files), on eight
nodes and all 32 cores. At commit `1361d6b`, every answer was right and every check passed.

| | Median | Range |
|---|---|---|
| Seconds | 5.8 | 5.5 to 13.3 |
| Dollars, metered by the stand-ins | 0.285 | 0.263 to 0.521 |
| Dollars, reported by the engine | 0.281 | 0.259 to 0.509 |
| Worker CPU seconds | 112 | 102 to 191 |
| Seconds until 99% of the workers run, target 1.5 | **1.63** | 1.59 to 7.92 |
| GET, PUT and LIST requests | 85,000 | 84,000 to 102,000 |
| GB downloaded | 4.8 | 4.8 to 5.1 |

Four runs took at most 6.4 s. The fifth launched slowly, for an unknown reason.

## Unmet targets

| Target | State | Where the time goes, and the attempts |
|---|---|---|
| At most 1.5 times the roofline | Scans take 1.6 to 1.7 times, and joins 2.0 to 2.2 times | [Fixed latency](fixed-latency.md), [decoding](scan-decoding.md#what-is-left), [aggregates](aggregate-tables.md) |
| Half of DuckDB's CPU time | 0.55 and 0.63 of it | [Aggregates](aggregate-tables.md), [decoding](scan-decoding.md#what-is-left), [look-ups](scan-requests.md#short-scans), [compiler settings](build-settings.md) |
| No scan or join above 1.5 times DuckDB's CPU time | `distinct_messages` takes 1.53 times on sorted files | [Aggregates](aggregate-tables.md#each-change) |
| | `block_trades` takes 2.45 and 1.85 times, which is 1.2 and 1.5 s | [Fixed latency](fixed-latency.md#each-change) has its only measured change |
| An ASOF join in a quarter of DuckDB's CPU time on sorted files, and half in arrival order | `price_improvement` takes 0.27 on sorted files, and `top_symbol_next_quote` 0.54 in arrival order | [Targets](asof-at-scale.md#against-the-targets), [matcher](asof-at-scale.md#the-matcher) |
| A scan at 90% of the decode speed, where that is below the link's | 28 to 68%, at an earlier commit on a shared machine | [Fetching](scan-requests.md#the-scans-targets) |
| At most 1.15 times the needed bytes | A join on 2,000 workers and sorted files scans [1.8 times](many-machine-figures.md#2000-workers-on-300-machines) as much as on 81 | [Request budget](scan-requests.md#the-request-budget) |

## Other targets

These were measured at earlier commits, on a shared machine. Each link gives the figures and their method.

| Target | Met | Figures |
|---|---|---|
| Planning on 100,000 files: p95 under 0.4 s for a day, and 1 s for the archive | Yes | [Catalog](component-figures.md#catalog-and-scan) |
| A scan at 90% of the link's speed | Yes | [Catalog](component-figures.md#catalog-and-scan) |
| At most 1.15 times the needed bytes | On 1 to 26 workers; not under the request budget | [Catalog](component-figures.md#catalog-and-scan) |
| `LIMIT` stops the scan | Yes | [Journal](scan-requests.md#the-scans-targets) |
| An ASOF join exchanges under 2% of the bytes, and reads the quotes once for several horizons | Yes | [Journal](asof-at-scale.md#against-the-targets) |
| A day's trades joined to unbounded quotes read about one day | 1.2 to 1.6 days, with two earlier days | [Journal](asof-at-scale.md#against-the-targets) |

## Each query

Median seconds of the three rounds beside the baseline's and the roofline, and the CPU time over DuckDB's.

| Class | Query | Sorted | Baseline | Roofline | CPU ratio | Arrival | Baseline | Roofline | CPU ratio |
|---|---|---|---|---|---|---|---|---|---|
| lookup | `symbol_bars` | 0.61 | 0.61 | 0.48 | 1.71 | 0.52 | 0.53 | 0.56 | 1.13 |
| lookup | `symbol_book_snapshot` | 0.51 | 0.53 | 0.48 | 0.63 | 0.75 | 1.08 | 0.68 | 1.06 |
| lookup | `symbol_closing_quotes` | 0.46 | 0.48 | 0.48 | 0.97 | 0.69 | 0.83 | 0.70 | 1.30 |
| lookup | `symbol_trades` | 0.43 | 0.48 | 0.48 | 2.53 | 0.50 | 0.60 | 0.56 | 1.71 |
| lookup | `symbol_trades_with_quotes` | 0.55 | 0.71 | 0.48 | 0.73 | 1.03 | 1.20 | 0.67 | 1.38 |
| lookup | `symbol_venue_spreads` | 0.51 | 0.46 | 0.48 | 1.05 | 0.72 | 0.78 | 0.67 | 1.51 |
| scan | `daily_bid_bars` | 1.68 | 4.28 | 1.02 | 0.31 | 2.75 | 5.76 | 1.24 | 0.56 |
| scan | `feed_latency` | 1.94 | 2.23 | 1.13 | 0.82 | 1.69 | 1.92 | 1.06 | 0.65 |
| scan | `largest_late_quotes` | 1.84 | 2.51 | 1.71 | 0.51 | 2.82 | 2.93 | 2.84 | 0.87 |
| scan | `message_rate` | 1.69 | 1.98 | 0.97 | 0.12 | 1.50 | 1.75 | 0.95 | 0.10 |
| scan | `most_traded` | 0.71 | 0.91 | 0.59 | 1.22 | 0.82 | 0.93 | 0.60 | 1.26 |
| scan | `quote_quality` | 3.42 | 4.53 | 1.79 | 0.66 | 3.50 | 5.10 | 2.85 | 0.64 |
| scan | `sector_liquidity` | 3.17 | 3.23 | 1.38 | 0.47 | 4.31 | 5.37 | 1.67 | 0.59 |
| scan | `spread_by_symbol` | 2.28 | 2.68 | 1.21 | 0.85 | 3.40 | 4.20 | 1.51 | 1.29 |
| join, shuffle | `bid_value_distribution` | 1.95 | 3.89 | 0.65 | 0.58 | 2.00 | 3.51 | 0.66 | 0.51 |
| join, shuffle | `block_trades` | 1.02 | 1.10 | 0.65 | 2.45 | 1.27 | 1.31 | 0.67 | 1.85 |
| join, shuffle | `conflicting_quotes` | 1.31 | 1.83 | 0.69 | 0.69 | 1.47 | 3.04 | 0.71 | 0.70 |
| join, shuffle | `distinct_messages` | 2.87 | 7.73 | 0.66 | 1.53 | 2.77 | 6.71 | 0.67 | 1.33 |
| join, shuffle | `distinct_timestamps` | 1.23 | 2.80 | 0.65 | 0.61 | 1.18 | 3.12 | 0.67 | 0.60 |
| join, shuffle | `effective_spread` | 1.01 | 1.38 | 0.70 | 0.23 | 1.49 | 1.79 | 0.74 | 0.26 |
| join, shuffle | `latency_quantiles` | 0.93 | 2.29 | 0.68 | 0.61 | 1.46 | 2.86 | 0.69 | 0.74 |
| join, shuffle | `markouts` | 1.11 | 1.36 | 0.71 | 0.11 | 1.75 | 2.04 | 0.75 | 0.12 |
| join, shuffle | `price_improvement` | 1.19 | 2.48 | 0.71 | 0.27 | 1.55 | 2.77 | 0.75 | 0.35 |
| join, shuffle | `quote_bursts` | 1.40 | 2.27 | 0.66 | 1.00 | 1.61 | 2.48 | 0.67 | 1.29 |
| join, shuffle | `realized_volatility` | 1.46 | 1.98 | 0.70 | 0.55 | 1.84 | 2.42 | 0.74 | 0.75 |
| join, shuffle | `reordered_quotes` | 2.84 | 7.57 | 0.70 | 0.46 | 1.70 | 4.38 | 0.70 | 0.33 |
| join, shuffle | `same_microsecond_quotes` | 1.82 | 3.13 | 0.70 | 1.09 | 1.64 | 3.55 | 0.70 | 1.06 |
| join, shuffle | `stale_quotes` | 1.81 | 2.38 | 0.70 | 0.04 | 3.12 | 3.11 | 0.74 | 0.03 |
| join, shuffle | `time_weighted_spread` | 1.15 | miss | 0.70 | 0.33 | 1.57 | 4.71 | 0.74 | 0.38 |
| join, shuffle | `top_symbol_next_quote` | 0.88 | 1.33 | 0.65 | 0.21 | 2.05 | 2.40 | 1.59 | 0.54 |
| join, shuffle | `top_symbol_order_imbalance` | 0.89 | 1.47 | 0.64 | 0.21 | 1.49 | miss | 1.20 | 0.41 |
| join, shuffle | `trades_at_quote_updates` | 0.98 | 1.30 | 0.71 | 0.68 | 1.65 | 1.42 | 0.75 | 0.79 |
