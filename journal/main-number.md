# The main number on 480 cores

## Question

How long do unseen queries take on five real days and 240 machines of two cores, now that tasks are divided and stages are planned from committed sizes? The targets are stated for those machines, whose network
uses their cores, and the [last run](whole-archive.md) had twice the cores, 14 queries and no earlier build beside it. One machine cannot answer this: a query has hundreds of cold workers and reads up to 130 GB.

The same cluster also answers what the round gained against its start on equal machines, what eight analysts see while machines fail, and what `aws-default` costs. A rehearsal on 12 machines first checks the commands.

The 14 queries of the last run were then used for tuning, so they became the class `analysis`. Fourteen new ones, written by a model that had not read the engine, replace them among the 40 held-out queries.

## The rehearsal found a regression

Twelve machines of two cores, `--real-size 0.05`, `arrival-pyarrow`, two alternating runs of 5787e7ef and a build with 142c2ef1's plans. With equal scan tasks, `realized_spread_by_size` went from 4.9 and 4.9 s to 5.9 and 6.1 s, and from 43 invocations to 66 and 84.
Tasks were divided although all of them waited for cores alike. [That rule changed](stage-tails.md) before the large run. The rehearsal was not repeated.

## The run

The code of commit 1e13ceb6, `standard`, default options, on 240 machines of two cores and 8 GiB, six index machines of four cores and a client of eight. They were held for 26 minutes, or 226 core-hours.

```sh
python3 -m benchmarks cluster start load optimize --real-size --symbols 26000 --seed 33 --layouts arrival-pyarrow --runs 1 \
    --held-out --queries NAMES --keep-paths-active --hosts ...
```

`NAMES` are the 40 below. `optimized --analysts 8` then repeated them. In its 65 s, one worker machine's processes were killed, another's paused for 25 s, and an index machine's for 20 s. After a restart of all nodes,
`optimized --analysts 1 --profile aws-default` repeated every third. Dollars and CPU time are the engine's own. [Performance](../docs/performance.md) has the summary.

| Query | Seconds: arrival order, sorted | Eight at once, with faults | `aws-default` | CPU s | GB scanned |
|---|---|---|---|---|---|
| `busiest_symbol_seconds` | 10.3, 4.5 | 15.3 |  | 680, 283 | 116, 19 |
| `closing_quote_surge` | 3.3, 3.0 | 4.2 | 6.1 | 32, 59 | 4, 9 |
| `depth_quantiles` | 11.1, 4.8 | 12.1 |  | 563, 184 | 30, 7 |
| `depth_recovery_after_large_trades` | 7.3, 5.2 | 16.9 |  | 418, 223 | 50, 16 |
| `exchange_clock_mismatches` | 12.5, 7.8 | 16.9 | 12.7 | 921, 314 | 120, 26 |
| `execution_quality_by_order_size` | 10.4, 4.2 | 11.7 |  | 434, 128 | 60, 13 |
| `fleeting_quote_improvements` | 11.0, 6.3 | 16.5 |  | 1,055, 460 | 59, 12 |
| `flow_toxicity` | 7.7, 6.1 | 14.4 | 9.1 | 170, 99 | 8, 2 |
| `hourly_book_pressure` | 5.8, 5.3 | 10.5 |  | 476, 264 | 49, 19 |
| `liquidity_droughts` | 11.1, 4.5 | 10.0 |  | 1,208, 318 | 62, 12 |
| `longest_uptick_run` | 9.9, 5.7 | 13.3 | 9.4 | 131, 79 | 4, 1 |
| `market_breadth` | 4.9, 2.9 | 5.1 |  | 304, 106 | 43, 12 |
| `momentum_chasing_volume` | 10.1, 4.5 | 11.6 |  | 625, 195 | 60, 13 |
| `moving_average_crossovers` | 9.0, 5.1 | 12.5 | 6.7 | 177, 68 | 15, 5 |
| `multi_venue_milliseconds` | 7.5, 4.0 | 9.4 |  | 690, 566 | 65, 10 |
| `odd_lot_share_trend` | 2.3, 1.7 | 4.6 |  | 22, 10 | 2, 1 |
| `opening_spread_convergence` | 14.8, 9.0 | 26.6 | 12.1 | 898, 479 | 122, 28 |
| `opening_trades_of_symbol` | 1.9, 0.6 | 0.7 |  | 8, 0 | 3, 0 |
| `order_flow_imbalance` | 12.2, 6.0 | 9.3 |  | 1,315, 648 | 67, 16 |
| `participation_cost` | 7.7, 4.3 | 14.1 | 6.7 | 332, 98 | 45, 13 |
| `passive_fill_probability` | 21.4, 6.3 | 25.3 |  | 897, 162 | 38, 12 |
| `previous_day_range_tests` | 5.2, 4.0 | 5.6 |  | 58, 21 | 6, 2 |
| `queue_imbalance_prediction` | 5.4, 4.6 | 12.7 | 6.3 | 255, 196 | 14, 15 |
| `quote_activity_around_blocks` | 17.4, 28.5 | 34.1 |  | 1,457, 1,178 | 76, 17 |
| `quoted_price_levels` | 12.7, 6.5 | 13.3 |  | 1,298, 418 | 86, 24 |
| `quotes_before_largest_trade` | 3.5, 2.2 | 2.3 | 5.4 | 10, 2 | 2, 0 |
| `quotes_outside_recent_range` | 23.6, 17.7 | 32.5 |  | 2,037, 1,217 | 67, 22 |
| `repeated_quote_share` | 13.5, 5.0 | 12.5 |  | 1,248, 514 | 67, 17 |
| `roll_spread_estimate` | 4.9, 2.8 | 7.0 | 4.0 | 102, 52 | 7, 2 |
| `routing_against_listing_venue` | 21.0, 12.4 | 18.6 |  | 1,235, 436 | 121, 29 |
| `spread_in_ticks` | 4.9, 3.6 | 8.5 |  | 296, 172 | 21, 8 |
| `sweep_follow_on_volume` | 4.6, 3.1 | 6.6 | 5.2 | 92, 43 | 11, 4 |
| `trades_exceeding_displayed_size` | 11.1, 5.2 | 12.6 |  | 818, 322 | 86, 21 |
| `turnover_by_capitalization` | 3.2, 1.7 | 8.3 |  | 51, 17 | 6, 3 |
| `twap_schedule_cost` | 6.3, 3.5 | 9.3 | 5.6 | 310, 96 | 57, 12 |
| `venue_price_leadership` | 13.6, 5.6 | 10.2 |  | 937, 452 | 59, 11 |
| `venue_quotes_at_noon` | 3.3, 1.2 | 3.3 |  | 50, 1 | 20, 0 |
| `volume_completion_times` | 4.4, 4.0 | 4.9 | 5.2 | 83, 39 | 9, 3 |
| `watchlist_interval_vwap` | 1.6, 1.3 | 2.5 |  | 8, 3 | 1, 0 |
| `weekly_summary_of_symbol` | 5.1, 1.0 | 0.9 |  | 118, 0 | 64, 0 |

`count(DISTINCT hash(venue_ts, bid))` took 16.2 s with `--workers 2000`, and exchanged 65 GB. No stage had more than 2,000 tasks, so waves have still not run on many machines.

### Against 5787e7ef

That commit precedes waves, division and planning from committed sizes. It stood in for 75e2dba, of which no build was at hand. The phase `benchmark` alternated the builds three times on every eighth query, in arrival order.

| Query | 5787e7ef, s | 1e13ceb6, s |
|---|---|---|
| `depth_recovery_after_large_trades` | 9.2, 8.4, 7.8 | 8.8, 9.9, 7.5 |
| `market_breadth` | 5.6, 5.4, 5.4 | 6.3, 6.2, 6.0 |
| `participation_cost` | 7.4, 6.9, 8.4 | 6.6, 9.2, 7.4 |
| `repeated_quote_share` | 11.0, 10.7, 12.2 | 11.2, 13.1, 12.9 |
| `venue_price_leadership` | 12.5, 11.5, 11.2 | 13.6, 11.8, 14.5 |

The geometric means of the medians' ratios are 1.11 for time, 1.04 for CPU time and 0.95 for dollars. None of the five has a skewed task, so they show what the new scheduling costs, and not what it is for.
The earlier p95 of 17.0 and 38.8 s came from other queries, files and machines, so it shows no gain by itself either.

| The stage with the most CPU time, mean of 15 runs, s | Median start | Median end | 90% ended | Last end | Query's end |
|---|---|---|---|---|---|
| 5787e7ef | 1.32 | 4.32 | 5.24 | 6.41 | 8.89 |
| 1e13ceb6 | 1.20 | 4.23 | 5.21 | 6.80 | 9.66 |

The launch order gained 0.1 s, and the tail lost 0.4 s. In 12 of the 15 runs the last attempt was a piece, usually of about 0.25 CPU s, that started 0.3 to 1.8 s after 90% of the tasks had ended. The simulation had predicted a gain of 19% from dividing
the last quarter, so **it has again preferred a policy that real machines do not.** Fifteen runs cannot say whether that rule or an earlier one costs the time, and none was switched off alone. That is the first experiment to make.

## Answers

All 120 later runs of 39 queries equal their first run. For 32 queries, both layouts equal DuckDB on 65 symbols; the other eight have no row or no per-symbol answer in that sample.

**`exchange_clock_mismatches` differs between the layouts, and both answers are right.** Nine of its 24,173 counts differ, by at most 12. It joins by `venue_ts`, where the last of equal times in the table's order wins, and sorting by `ts`
changes that order. NumPy reproduced both answers for two of those symbols: 202,041 and 202,042, and 488,193 and 488,192. `check-sample` still reports this query, since it compares the layouts.

The distinct count has no outside reference. `SELECT DISTINCT venue_ts, bid` gave one row more than the 5,841,539,622 hashes, and 0.9 collisions are expected among so many 64-bit values.

## Distance from the roofline

The model is 1 s for the launch, plus the workers' CPU time, 15 ns for each scanned byte and 45 ns for each exchanged one, over 480 cores. The median query takes 2.8 times that on sorted files, and 2.3 times in arrival order.
On average, workers keep 46 and 61 cores busy. Three sorted queries set the p95. Their timelines were read for this note, so they must leave the held-out set before anything is tuned on them.

| Query | Seconds | Where the time goes |
|---|---|---|
| `quote_activity_around_blocks` | 28.5 | A scan and join whose median task needs 0.6 CPU s. Its last piece started at 16.9 s and needed 10 |
| `quotes_outside_recent_range` | 17.7 | It exchanges 23 GB through relays, although the files are sorted, and then its deferred rows |
| `routing_against_listing_venue` | 12.4 | Two scans in sequence. 90% of the second ended at 6.2 s, and one backup started only at 10.8 s |
