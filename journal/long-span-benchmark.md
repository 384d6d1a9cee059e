# A benchmark of months and years

**Problem.** About half of the analysts' queries span a month or more, and the benchmark covered five days. [Planning 14 TB](archive-catalog.md) had been timed once, with uncommitted code.

**Checking answers.** DuckDB cannot recompute 14 TB. Each query therefore names the result columns, `date` or `symbol`, by which its rows are independent, and the check regenerates only a
sample of those. A uniform sample would usually miss a query of three symbols, so it includes the day and the symbol shard of one random result row. A test proves each declaration on 70 small days.

**A catalog of footers.** Building manifests directly would be fastest, but would depend on the catalog's format. Generating one real day for its footers takes minutes of CPU time.
So a mock bucket computes footers from the generator's symbol shares and column sizes, measured on 162 million rows, and `coldq table add` indexes them. One Python process needed over
three minutes for 206,280 files and was stopped. Eight need about one, and seven for a million. The test uses 22,680 larger files, and took 7 s.

## Planning

These footers had no valid time bounds. [A later note](deferred-manifests.md) has the correction and newer figures.

`python -m benchmarks plan-archive`, by default and with `--rows-per-file 1580000`, on the release build of 75e2dba, under `standard`, with one store node. The 32 cores were shared, at a load of about 35.
Times are the median and worst of three runs in seconds, including the process's start. The last three columns are the planner's estimates for the first catalog.

| Query | 206,280 files | 1,041,120 files | GB scanned | GB exchanged | Dollars |
|---|---|---|---|---|---|
| `daily_bars_history` | 0.16, 0.19 | 0.23, 0.25 | 9.3 | 0.0 | 0.01 |
| `latest_month_depth` | **0.74**, 0.88 | **1.82**, 1.96 | 1,190 | 7.2 | 1.52 |
| `monthly_order_imbalance` | **0.52**, 0.56 | **0.94**, 0.98 | 260 | 199 | 0.83 |
| `monthly_quote_statistics` | 0.36, 0.36 | 0.49, 0.50 | 243 | 0.9 | 0.25 |
| `quarterly_quote_to_trade_ratio` | 0.26, 0.33 | 0.43, 0.43 | 60 | 0.8 | 0.32 |
| `quotes_at_events` | **1.34**, 1.48 | **4.73**, 5.11 | 6,178 | 0.0 | 7.36 |
| `trailing_vwap_deviation` | 0.21, 0.22 | 0.13, 0.13 | 1.1 | 2.6 | 0.01 |
| `universe_effective_spread` | 0.46, 0.49 | **0.57**, 0.62 | 223 | 3.2 | 0.26 |
| `universe_realized_variance` | 0.43, 0.48 | **0.54**, 0.55 | 171 | 35 | 0.27 |
| `universe_volume_surges` | 0.22, 0.22 | 0.31, 0.32 | 74 | 20 | 0.23 |
| `yearly_spread_profile` | 0.41, 0.41 | **0.63**, 0.67 | 24 | 0.0 | 0.02 |
| `yearly_venue_share` | 0.17, 0.19 | 0.22, 0.27 | 96 | 1,010 | 1.47 |

**The target of 0.5 s is met by 9 and by 6 of 12.** In the misses, the client's CPU time is about as long as the elapsed time. The planner was not changed or profiled. The plans show:

- The two slowest plan all 540 days of quotes. Neither literal events of 252 days nor a bound from a scalar subquery prunes a day while planning.
- `yearly_venue_share` is estimated to exchange 1 TB for at most 52 million distinct combinations of day, venue and symbol.
- The ASOF join of a month of sorted files is estimated to exchange three quarters of what it scans.
