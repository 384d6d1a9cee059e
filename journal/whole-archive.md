# Queries over the whole archive

## Question

Does coldq answer the analysts' queries over months and years on 14 TB, correctly and in their time, while machines fail? The [last run](thousand-machines.md) loaded 9.6 TB, and two of its
wide queries failed. One machine cannot answer this: the archive needs 19 TB of disk with 8 + 3 coding, which is at least 900 of the small machines, and the failures came from 1,000 peers and 2,000 workers.

A rehearsal on 16 machines, each with the same bytes as in the large run, first answers whether the script works, whether the store works with nearly full disks, and which queries fail at that density.
A second, on 64 machines with 64 days, asks whether division, waves and the store's new transfer window hold where the network uses the cores. The window acts only with many peers.

## Method

- **One archive, latest day first.** The earlier script loaded 45 days, measured, and extended them. That put the large queries into the first minutes, when the overlay network is most broken. A load that
  is cut short now lacks only the oldest days.
- **Samples are checked afterwards.** The generator is deterministic, so one machine can regenerate a sample and compare it with the saved result, while no cluster is held. The joins, the shuffle and the
  analysts' queries still get whole reference answers on the cluster.
- **No metering.** Reading the stand-ins' counters takes seconds for each query, and gave no figure last time. Dollars and CPU time are the engine's own.
- **65 MB of packages and one compressed binary** are copied instead of 600 MB, which took six minutes.

**1,000 machines could not be had.** The pool refused more than 500. Their disks hold half of the archive, so the run has 270 real days instead of 540, on 487 worker machines of two cores, which keeps the
number of cores. Queries of up to a year then have their full size. Those over everything have half of it, and the store has half as many peers.

## Rehearsals

Both had 26,000 symbols, and days in proportion to their one-core machines. Times are single runs in seconds.

| Machines, build, days | Load for each machine | ASOF join of 1, 4, 21 days | Aggregate | Shuffle | Long queries: worst two |
|---|---|---|---|---|---|
| 16, 8a95cb96, 550 | 35 MB/s | 1.6, 3.8, 11.2 | 16.0 | 11.5 | 26.8, 55.8 |
| 64, b4c10a7d, 64 | About 25 MB/s | 2.4, 5.3, 14.8 | 17.8 | 13.8 | 17.2, 31.4 |
| For comparison, 64 at about e900064 | | 3.6, 3.9, 19.1 | 23.7 | 20.0 | |

They cost 28 core-hours, and found three faults that would have spoiled the large run:

- **Cells were cut by symbol across a year.** `yearly_venue_share` made 137,000 GETs for 756 row groups, since each of 104 tasks read a part of all 252 files. Groups by date and symbol now get their
  cells within each day. The held-out `venue_share_by_sector` took 55.8 s there. Its text was not read, but its figures were seen before that fix.
- **A window partition beyond memory ran row by row,** in one of nine cells: 31 s. [That is fixed](running-window-states.md), but not in the large run's build.
- **A limit of 3.5 GB on the reference's data segment** made threads fail to start, because allocators reserve more than they use. The limit became 8 GB.

The store worked with its disks 96% full.

## The run

Commit e5c894c6, `standard`, default options, 8 + 3 coding, `--seed 27 --days 270 --keep-paths-active`. There were 487 worker machines of two cores and 8 GiB, 12 index machines of four cores, and a client of eight.
They were held for 37 minutes, or 636 core-hours: 5 to start, 3 to copy, and 6 to load. The load ran at 32 GB/s, and indexing took 10.8 s.

**These machines are not those of the last run, so the two do not isolate the code's gain.** Plain TCP cost 9.2 ns a byte instead of 22.2, and no machine was lost or reported as cut off by itself.

| Probe on 484 machines at once | Total | Busy cores of two | CPU time | Without the probe's client |
|---|---|---|---|---|
| Plain TCP | 87.7 GB/s | 1.67 | 9.2 ns a byte | 8.3 |
| The store, GETs of 4 MiB | 74.8 GB/s | 1.77 | 11.5 ns a byte | 10.2 |
| The store, GETs of 4 KiB | 150,000 a second | 1.29 | | 1.94 ms |

The second run of each query followed the destruction of three machines. In its 250 s, ten others were paused or cut off for 15 s each, three of them index machines. The last 25 s had no such fault.

| Query | Seconds | With faults | Workers | CPU s | GB scanned | Requests | Dollars |
|---|---|---|---|---|---|---|---|
| `daily_bars_history` | 1.4 | 1.4 | 65 | 3 | 0.0 | 2,215 | 0.002 |
| `latest_month_depth` | 4.3 | 4.2 | 553 | 167 | 10.7 | 72,834 | 0.053 |
| `monthly_order_imbalance` | 15.8 | 17.1 | 1,822 | 2,855 | 277.0 | 359,082 | 0.657 |
| `monthly_quote_statistics` | 13.3 | 14.1 | 1,212 | 1,652 | 260.6 | 253,875 | 0.342 |
| `quarterly_quote_to_trade_ratio` | 8.5 | 9.1 | 2,000 | 1,757 | 60.0 | 302,026 | 0.357 |
| `quotes_at_events` | 2.9 | 3.0 | 159 | 16 | 1.4 | 29,745 | 0.019 |
| `trailing_vwap_deviation` | 3.4 | 3.5 | 258 | 61 | 1.7 | 79,740 | 0.048 |
| `universe_effective_spread` | 5.8 | 6.2 | 1,070 | 347 | 35.5 | 114,622 | 0.106 |
| `universe_realized_variance` | 6.6 | 9.8 | 826 | 327 | 68.4 | 234,421 | 0.153 |
| `universe_volume_surges` | 5.4 | 5.9 | 658 | 249 | 26.0 | 133,517 | 0.087 |
| `yearly_spread_profile` | 2.8 | 3.6 | 192 | 34 | 1.1 | 7,721 | 0.010 |
| `yearly_venue_share` | 7.4 | 9.0 | 1,082 | 985 | 95.3 | 99,584 | 0.167 |
| `event_abnormal_volume`, held out | 4.8 | 2.9 | 296 | 20 | 1.0 | 25,057 | 0.022 |
| `event_arrival_slippage`, held out | 5.7 | 5.5 | 160 | 31 | 2.4 | 54,684 | 0.036 |
| `large_trade_price_impact`, held out | 6.1 | 8.2 | 624 | 126 | 12.5 | 88,462 | 0.086 |
| `mid_bipower_variation`, held out | 2.5 | 2.1 | 193 | 7 | 0.4 | 6,530 | 0.009 |
| `monthly_amihud_illiquidity`, held out | 8.5 | 9.0 | 1,000 | 686 | 86.6 | 111,438 | 0.138 |
| `overnight_gap_leaders`, held out | 6.9 | 8.6 | 847 | 707 | 116.4 | 79,145 | 0.124 |
| `quote_to_trade_outliers`, held out | 5.8 | 4.8 | 1,130 | 674 | 19.9 | 102,972 | 0.102 |
| `spread_quantile_history`, held out | 4.6 | 5.4 | 265 | 290 | 12.3 | 22,807 | 0.026 |
| `tick_rule_order_flow`, held out | 7.8 | 8.5 | 411 | 303 | 25.1 | 114,472 | 0.134 |
| `top_symbol_feed_latency`, held out | 6.0 | 4.3 | 1,167 | 231 | 42.9 | 64,284 | 0.083 |
| `venue_quote_lifetime`, held out | 4.0 | 2.3 | 82 | 43 | 2.0 | 13,217 | 0.010 |
| `venue_share_by_sector`, held out | 12.5 | 9.8 | 1,606 | 1,705 | 101.7 | 159,985 | 0.384 |
| `asof_join-1_days` | 3.5 | 3.7 | 189 | 113 | 14.4 | 14,550 | 0.017 |
| `asof_join-4_days` | 6.7 | 6.3 | 531 | 464 | 53.0 | 63,892 | 0.073 |
| `asof_join-21_days` | 16.9 | 20.3 | 1,818 | 3,359 | 277.0 | 341,754 | 0.762 |
| `aggregate-40_days` | 20.3 | 18.9 | 2,000 | 3,196 | 495.8 | 509,881 | 0.910 |
| `shuffle-4_days` | 21.9 | 21.7 | 2,000 | 7,083 | 44.7 | 362,150 | 1.057 |
| `symbol_history-270_days` | 1.6 | 1.3 | 50 | 2 | 0.1 | 2,532 | 0.002 |
| `count_by_condition-270_days` | 12.9 | 8.9 | 2,000 | 1,880 | 30.1 | 1,012,290 | 0.656 |
| `yearly_quote_statistics` | 41.5 |  | 2,000 | 11,716 | 742.7 | 2,603,525 | 2.625 |

**Eight analysts** had a p50 of 0.93 s and a p95 of 7.40 s over 198 queries, and 1.02 and 6.45 s in an earlier phase of 66. Over 264 further queries in 93 s, one worker machine was paused for 30 s, another and an index
machine were cut off for 40 s, and three were destroyed. Those had 0.94 and 7.28 s, and at worst 9.2 s. None failed or missed its deadline. They wrote nothing, so this checks only the promises on answers and deadlines.

**Five days,** with 8% of the rows in one symbol, and every third of the 40 new held-out queries by name. Sorting the quotes took 29.8 s for $1.40, and the trades 11.1 s for $0.04.

| Query | Seconds: arrival order, sorted | CPU s | GB scanned |
|---|---|---|---|
| `best_quotes_at_half_hours` | 7.9, 5.1 | 360, 173 | 43, 12 |
| `consolidated_spread_duration` | 12.1, 8.1 | 1,130, 489 | 94, 25 |
| `largest_one_second_drop` | 7.3, 30.9 | 456, 1,531 | 58, 11 |
| `mid_price_after_halt_quotes` | 13.0, 9.0 | 600, 185 | 134, 32 |
| `opening_range_breakouts` | 5.3, 2.9 | 67, 26 | 14, 5 |
| `parkinson_volatility` | 7.2, 3.7 | 486, 154 | 131, 25 |
| `price_band_breaches` | 3.3, 1.9 | 59, 26 | 5, 1 |
| `quote_response_time` | 8.1, 5.3 | 332, 121 | 52, 10 |
| `realized_spread_by_size` | 8.7, 3.7 | 535, 138 | 64, 13 |
| `spread_by_time_since_trade` | 8.8, 3.4 | 570, 147 | 62, 12 |
| `trade_through_rate` | 11.4, 11.4 | 358, 283 | 34, 37 |
| `venue_concentration` | 2.3, 1.6 | 12, 6 | 1, 0 |
| `volume_profile_value_area` | 5.1, 4.7 | 46, 31 | 2, 1 |
| `wide_spread_episodes` | 21.0, 12.5 | 876, 464 | 81, 24 |

## Answers

| Queries | Check | Result |
|---|---|---|
| 528 of the analysts, and 14 of `scale.toml` | DuckDB's whole answer; the footers' counts for the small column | All equal |
| 23 long queries, and the year's aggregate | DuckDB on a sample: three days of 65 symbols, the whole last day, or one or two symbols over the query's span | All equal |
| `trailing_vwap_deviation`, 99 million rows | DuckDB ran out of memory, and with spilling did not end in five minutes. NumPy's prefix sums gave the whole answer | Equal |
| The 24 long queries while machines failed | The first run's whole results | All equal |
| 14 held-out queries, before and after sorting | Each other, whole; DuckDB on 65 symbols | All equal |

A sample of one active symbol over all 270 days had 65 GB, and exhausted the checking machine's memory. Samples now start at the query's first date, and drop quotes that it does not read.

## Distance from the roofline

The roofline is modelled: the workers' CPU time, 10.2 ns for each scanned byte and 1.94 ms for each GET, spread over 974 cores.

| Query | Roofline | Seconds | Scan tasks' ends: median, 90%, last |
|---|---|---|---|
| A year's quotes | 24.9 | 41.5 | 25.5, 30.0, 40.3 |
| Aggregate of 40 days | 9.4 | 20.3 | 10.3, 12.2, 19.4 |
| ASOF join of 21 days | 7.0 | 16.9 | 8.3, 11.1, 14.2 |

1. **The median task ends at the roofline, and the tail is the rest.** The last tenth of wide stages takes 34% of the long queries' time, against a target of 15%. Tasks waited for a core three to five times
   as long as they ran. Four workers share each machine, so a slow machine probably holds four late tasks; more and smaller tasks on fewer workers would balance that. It was not tried.
2. **Five-day queries leave the cores idle.** Sorted, they have 26 to 515 workers, and the median query has 150 CPU seconds for its 4.7 s. The same queries have up to 23 stages in sequence.
3. **`largest_one_second_drop` is four times slower on sorted files,** with a task of 30 s. Its stage sorts and runs a window, like the one that ran row by row in the rehearsal. Whether that fix helps is unmeasured.
4. **The year's aggregate makes 2.6 million GETs,** of 290 kB on average, which are a fifth of its roofline.

No stage had more than 2,000 tasks, so **waves did not run at this size.**
