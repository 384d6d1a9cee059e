# Where the time goes on 480 cores

## Before the speed work

An independent measurement of 75d8752 gave this table: five days with 6 billion quotes that pyarrow wrote, 240 machines of two cores whose network uses those cores, `standard`, default options,
41 model-written queries that are not in the benchmark, one run each. 48 machines sampled their counters.

The limit is 1 s for the launch (0.5 s below ten workers), plus the workers' CPU time, 15 ns for each scanned byte and 45 ns for each exchanged one, over 480 cores. The machines spent those 15 ns outside the workers for each byte sent.
The limit takes the plan's bytes and CPU time as given.

| | Sorted | Arrival order |
|---|---|---|
| p50; p95; worst | 3.5; 10.0; 13.0 s | 5.8; 25.5; 36.9 s |
| Their limits | 1.3; 3.7; 6.9 s | 1.7; 11.1; 18.9 s |
| Largest stage, mean: start; half ended; 90%; last; the query's end | 1.2; 2.7; 3.4; 4.5; 5.3 s | 2.4; 5.4; 6.6; 8.4; 10.0 s |
| Time: launch; wide stages to their 90%; their tails; the rest | 15; 47; 25; 13% | 8; 54; 22; 15% |
| Cores, to that 90%: workers and network; store; taken by the host; idle | 38; 4; 10; 48% | 45; 7; 13; 35% |
| Disks busy | 2% | 3% |
| Those tasks: CPU; waiting for a core; for producers | 47; 45; 4% | 24; 50; 20% |
| The last attempt: a piece; it waited for a core; a replacement or steal; more CPU time; other waits | 35; 21; 18; 11; 16% | 43; 11; 8; 15; 23% |

## Questions for many machines

One machine has no slow neighbors and no costly network, and the simulation has twice preferred a policy that real machines do not.

1. On 48 machines with a fifth of the data: what does each present rule for stragglers gain by itself, which width is fastest, and what delays the last tasks?
2. On 240 machines with all data: where does the time go before and after, and what did the changes gain on the held-out queries? Do earlier division and wider stages help where a stage has 300 tasks and several faults?
   What do eight analysts see while machines fail?

The first cluster was held for 52 minutes, or 93 core-hours, and the second for 45 minutes, or 384. [Stragglers](stragglers-on-uneven-machines.md), [placement](placement-by-speed.md) and [early scans](early-scans.md) answer the first question.

## Before and after, on the same machines

```sh
python3 -m benchmarks cluster start load prepare-comparison compare --real-size --symbols 26000 --seed 51 --layouts arrival-pyarrow \
    --analysts 1 --runs 1 --held-out --queries NAMES --variants FILE --keep-paths-active --hosts ...
python3 -m benchmarks time-table DIRECTORY --cores 480
```

240 machines of two cores, three index machines and a client of eight, `standard`, default options. 75d8752 wrote and sorted the tables, and ran first with its own stand-ins. All nodes then restarted with 49f015e9, which still had early division.
**These two runs did not alternate.** Three of the 40 held-out queries are new, and heavier than those that they replace, so the figures differ from [the last ones](main-number.md). No held-out timeline was read.

| | Sorted: 75d8752 | 49f015e9 | Arrival order: 75d8752 | 49f015e9 |
|---|---|---|---|---|
| p50; p95; worst, s | 4.9; 9.5; 15.6 | **4.1; 8.9; 15.5** | 8.4; 21.5; 28.9 | **7.7; 14.8; 19.9** |
| Target | | 3; 6; 20 | | 5; 12; 20 |
| Their limits | 1.6; 2.8; 5.4 | 1.6; 2.7; 5.3 | 3.2; 7.0; 11.4 | 3.1; 6.8; 10.7 |
| Time over the limit: p50; p95 | 2.5; 4.5 | 2.2; 4.0 | 2.5; 4.5 | 2.3; 3.8 |
| Time, geometric mean | 1 | 0.86 | 1 | 0.85 |
| Dollars for each query | 0.037 | 0.033 | 0.114 | 0.097 |
| All 40: workers' CPU s; GB scanned; exchanged | 9,267; 419; 27 | 8,269; 417; 25 | 22,964; 1,713; 75 | 19,225; 1,739; 70 |
| Largest stage, mean: start; half ended; 90%; last; the query's end, s | 1.3; 2.5; 3.0; 4.2; 5.8 | 1.1; 2.3; 2.7; 3.5; 5.0 | 1.8; 4.7; 5.7; 7.4; 9.7 | 1.5; 4.0; 4.7; 6.0; 8.0 |
| Time: launch; wide stages to their 90%; their tails; the rest | 14; 41; 28; 18% | 16; 41; 24; 19% | 9; 53; 25; 13% | 11; 53; 23; 14% |
| Cores, to that 90%: workers and network; store; taken by the host; idle | 43; 4; 5; 48% | 44; 4; 6; 45% | 50; 6; 9; 35% | 53; 7; 10; 30% |
| Disks busy; MB/s sent by each machine | 2%; 25 | 2%; 27 | 2%; 46 | 2%; 53 |
| Those tasks: CPU; waiting for a core, over all threads; for producers | 55; 40; 5% | 55; 44; 3% | 38; 57; 6% | 37; 64; 3% |
| The last attempt: a piece, replacement or steal | 52% | 65% | 31% | 64% |
| It waited for a core, or had more CPU time | 39% | 26% | 55% | 26% |

Eight analysts then repeated the sorted queries in 64 s, while one machine's processes were killed, another's paused for 25 s, and an index machine's for 20 s. None failed. Their p50 and p95 were 10.5 and 23.4 s (target 20).

### The engine without the placement

Both engines alternated three times under the new launcher, on every eighth query. The geometric means of the ratios are **0.93 in arrival order and 1.00 sorted,** with equal dollars.
So much of the gain above is the placement's, which alone gave 0.91 and 0.87 on 48 machines. The planner's changes help certain shapes severalfold, and the totals of bytes show that few held-out queries have those.

| Query | Arrival order: 75d8752 | 49f015e9 | Sorted: 75d8752 | 49f015e9 |
|---|---|---|---|---|
| `depth_quantiles` | 10.3, 11.4, 11.0 | 10.3, 9.5, 11.1 | 5.9, 5.4, 5.0 | 5.3, 5.4, 5.7 |
| `liquidity_droughts` | 10.8, 11.1, 11.6 | 11.0, 10.7, 11.5 | 3.8, 5.0, 3.9 | 3.9, 4.5, 4.3 |
| `opening_spread_convergence` | 14.4, 15.1, 14.6 | 15.1, 13.5, 14.1 | 8.8, 8.2, 8.3 | 8.1, 9.8, 8.1 |
| `quotes_before_largest_trade` | 4.0, 2.9, 3.3 | 3.3, 2.7, 2.5 | 1.9, 1.8, 2.0 | 1.8, 1.9, 2.1 |
| `venue_price_leadership` | 13.0, 11.9, 12.0 | 10.9, 12.3, 11.5 | 6.2, 5.2, 6.1 | 5.3, 5.7, 5.5 |

Two of the queries that left the held-out set were tuned on. `quote_activity_around_blocks` now took 3.4 s sorted and 6.6 s in arrival order, and `quotes_outside_recent_range` 4.6 and 8.1 s. On other machines, 1e13ceb6 had needed 28.5 and 17.4 s, and 17.7 and 23.6 s.

### Answers

All 180 later runs equal the first run of 75d8752 on their layout. `check-sample` compared 64 of the 80 new runs with DuckDB on 65 symbols. It again reports that `exchange_clock_mismatches` differs between the layouts, [as its ties must](main-number.md#answers).

## What stands in the way

The figures are from the table, and from the timelines and logs of the tuning queries on the 240 machines.

1. **Each wide stage ends with a fault.** Of 200 workers, three are slow, crash or pause. A parent notices after 0.4 to 1 s, the replacement starts 0.45 s later, and it repeats a task of 0.5 to 1.2 s. That is the tail of about 1 s, which is a quarter of a sorted query.
   Dividing the replacement costs another 0.6 s. Shorter tasks shorten it, but cost 31% more dollars for 6%. A warm worker that took over at once would save at most the cold start.
2. **The limit counts one launch, but a query has several stages.** The median worker starts 0.9 to 1.0 s after the command. The narrow stages after a scan usually add 0.1 to 1.5 s, and a second wide stage repeats the tail. A running window still scans twice: 7.3 s sorted, where one scan takes 3.5 to 4.5 s.
3. **In arrival order the network has the cores.** Tasks wait for a core for 64% of their time, summed over threads, although 30% of all cores are idle: 300 tasks on 240 machines give some machines two. 1.4 times as many tasks took 1.09 times as long. Queries scan 5.4 to 6.7 times the bytes that they scan at a fifth of the size, probably because a prefix's request rate makes them read through more gaps.
4. **One key.** An aggregate of the top symbol in `quote_response_time` needs 2.8 CPU s in one task, of a query of 6.9 s.

A profile of one of the 48 machines at 588448e6 had no large item left: the workers' computation 40%, their I/O thread 14%, the store and the launcher 19%, and the machine's tunnel 23%. Page faults, which are part of those, take 8%.

### Each query

Seconds at 75d8752 and 49f015e9.

| Query | Arrival order | Sorted |
|---|---|---|
| `bid_depletion_causes` | 25.6, 19.9 | 13.2, 11.0 |
| `busiest_symbol_seconds` | 10.9, 11.0 | 5.5, 3.8 |
| `closing_quote_surge` | 4.0, 2.9 | 3.2, 3.1 |
| `depth_quantiles` | 13.8, 10.5 | 6.6, 5.3 |
| `depth_recovery_after_large_trades` | 11.5, 7.8 | 8.5, 5.5 |
| `exchange_clock_mismatches` | 17.8, 13.9 | 7.5, 8.3 |
| `execution_quality_by_order_size` | 9.6, 9.6 | 4.9, 4.2 |
| `fleeting_quote_improvements` | 12.2, 9.7 | 6.4, 5.2 |
| `flow_toxicity` | 7.9, 7.7 | 6.9, 5.9 |
| `hourly_book_pressure` | 6.4, 8.5 | 5.8, 5.0 |
| `liquidity_after_volatile_minutes` | 21.5, 18.0 | 15.6, 15.5 |
| `liquidity_droughts` | 13.7, 11.2 | 5.2, 3.5 |
| `listing_venue_consensus_deviation` | 9.8, 8.5 | 7.0, 7.8 |
| `longest_uptick_run` | 9.2, 7.7 | 6.8, 5.3 |
| `market_breadth` | 6.4, 6.2 | 3.1, 3.2 |
| `momentum_chasing_volume` | 11.4, 10.6 | 4.5, 3.6 |
| `moving_average_crossovers` | 8.4, 6.6 | 4.7, 3.9 |
| `multi_venue_milliseconds` | 8.1, 7.1 | 4.5, 4.1 |
| `odd_lot_share_trend` | 2.5, 2.4 | 2.1, 1.8 |
| `opening_spread_convergence` | 16.9, 14.8 | 9.5, 8.9 |
| `opening_trades_of_symbol` | 2.0, 2.4 | 0.7, 0.5 |
| `order_flow_imbalance` | 14.1, 11.9 | 6.1, 5.3 |
| `participation_cost` | 8.4, 6.8 | 5.2, 4.4 |
| `passive_fill_probability` | 28.9, 9.5 | 7.7, 6.7 |
| `previous_day_range_tests` | 4.6, 5.0 | 3.3, 2.6 |
| `queue_imbalance_prediction` | 6.1, 5.4 | 4.8, 4.1 |
| `quoted_price_levels` | 14.7, 13.3 | 6.5, 5.4 |
| `quotes_before_largest_trade` | 3.7, 2.9 | 2.1, 2.1 |
| `repeated_quote_share` | 13.6, 10.6 | 5.9, 4.6 |
| `roll_spread_estimate` | 5.2, 3.2 | 2.7, 2.6 |
| `spread_in_ticks` | 5.0, 4.4 | 3.9, 3.4 |
| `sweep_follow_on_volume` | 3.9, 3.7 | 3.2, 2.4 |
| `trades_exceeding_displayed_size` | 11.7, 10.2 | 5.5, 4.9 |
| `turnover_by_capitalization` | 3.8, 3.8 | 1.8, 1.8 |
| `twap_schedule_cost` | 6.6, 5.9 | 4.7, 3.3 |
| `venue_price_leadership` | 13.3, 12.2 | 6.4, 6.0 |
| `venue_quotes_at_noon` | 4.1, 3.4 | 1.2, 0.8 |
| `volume_completion_times` | 5.0, 4.6 | 4.0, 3.4 |
| `watchlist_interval_vwap` | 1.6, 1.3 | 1.4, 1.3 |
| `weekly_summary_of_symbol` | 5.8, 5.2 | 0.8, 0.8 |
