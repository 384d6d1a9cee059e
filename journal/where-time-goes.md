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

240 machines of two cores, three index machines and a client of eight, `standard`, default options. 75d8752 wrote and sorted the tables, and ran first with its own stand-ins. All nodes then restarted with 49f015e9.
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

## On one machine

32 idle cores, 16 for each layout, `python -m benchmarks run --profile standard --seed 6113 --runs 1`, three alternating rounds. All 864 answers equal DuckDB's. Each cell has the three rounds of each build and the ratio of their medians; a star marks disjoint ranges.

**From 75d8752 to 1ba9e62a nothing got faster,** on the pyarrow layouts at `--real-size 0.015`, with the classes `lookup`, `scan`, `join` and `shuffle` and eight studies. One machine has no slow neighbor, and at this size launches take most of the time.
Joins cost 10 to 13% more dollars and 5 to 6% more CPU time, and the cause was not looked for. The look-ups' median rose by 9%, with overlapping ranges.
Ten single-row `INSERT`s took a mean of 0.733, 0.733 and 0.724 s before, and 0.815, 0.810 and 0.815 s now. The likely cause is the serial round trip that the fixes of lost data added to each write.

| Layout, class | Seconds, geometric mean | CPU s | Dollars |
|---|---|---|---|
| arrival lookup | 0.778 0.846 0.778 to 0.764 0.714 0.779 (0.98) | 7.32 7.31 7.30 to 7.51 7.95 7.75 (1.06\*) | 0.00364 0.00365 0.00393 to 0.00393 0.00398 0.00411 (1.09) |
| arrival scan | 1.330 1.387 1.364 to 1.259 1.308 1.364 (0.96) | 58.51 57.89 60.52 to 52.94 59.35 58.30 (1.00) | 0.02183 0.02187 0.02204 to 0.02107 0.02161 0.02134 (0.98\*) |
| arrival join | 1.651 1.683 1.683 to 1.674 1.754 1.670 (0.99) | 62.72 63.00 62.95 to 65.09 69.85 66.87 (1.06\*) | 0.01644 0.01650 0.01697 to 0.01863 0.01880 0.01825 (1.13\*) |
| arrival shuffle | 1.691 1.727 1.630 to 1.641 1.656 1.644 (0.97) | 97.21 95.89 96.49 to 89.16 96.21 89.06 (0.92) | 0.03147 0.03154 0.03117 to 0.03135 0.03086 0.03057 (0.98) |
| arrival study | 1.146 1.180 1.178 to 1.225 1.182 1.196 (1.02\*) | 33.67 34.63 37.70 to 34.36 37.79 35.82 (1.03) | 0.01068 0.01074 0.01068 to 0.01104 0.01089 0.01078 (1.02\*) |
| arrival all | 1.321 1.369 1.328 to 1.314 1.317 1.333 (0.99) | 259.42 258.72 264.97 to 249.07 271.15 257.79 (0.99) | 0.08407 0.08429 0.08479 to 0.08602 0.08613 0.08505 (1.02\*) |
| sorted lookup | 0.428 0.459 0.463 to 0.449 0.466 0.459 (1.00) | 0.23 0.23 0.27 to 0.23 0.26 0.26 (1.13) | 0.00017 0.00016 0.00017 to 0.00016 0.00019 0.00017 (1.00) |
| sorted scan | 1.259 1.239 1.223 to 1.234 1.341 1.289 (1.04) | 47.94 47.01 48.42 to 46.12 51.57 47.74 (1.00) | 0.01901 0.01873 0.01871 to 0.01899 0.01935 0.01884 (1.01) |
| sorted join | 1.220 1.201 1.175 to 1.157 1.200 1.141 (0.96) | 38.18 37.82 37.94 to 37.92 42.81 39.74 (1.05) | 0.01062 0.01081 0.01078 to 0.01171 0.01202 0.01183 (1.10\*) |
| sorted shuffle | 1.385 1.456 1.469 to 1.361 1.426 1.399 (0.96) | 75.12 72.85 74.27 to 68.17 76.07 69.48 (0.94) | 0.02558 0.02703 0.02660 to 0.02497 0.02581 0.02625 (0.97) |
| sorted study | 1.158 1.153 1.202 to 1.172 1.186 1.134 (1.01) | 25.42 27.55 28.47 to 27.86 29.46 28.62 (1.04) | 0.00887 0.00888 0.00952 to 0.00995 0.00964 0.00970 (1.09\*) |
| sorted all | 1.072 1.089 1.094 to 1.062 1.109 1.072 (0.98) | 186.90 185.46 189.37 to 180.30 200.17 185.84 (0.99) | 0.06425 0.06559 0.06578 to 0.06578 0.06702 0.06679 (1.02) |

From the baseline 0ea94ec to 1ba9e62a, with `--cores 4` on the generator's layouts, without the studies:

| Layout, class | Seconds, geometric mean | CPU s | Dollars |
|---|---|---|---|
| arrival lookup | 0.808 0.793 0.810 to 0.647 0.729 0.683 (0.85\*) | 1.80 1.91 1.91 to 2.30 2.37 2.36 (1.24\*) | 0.00123 0.00138 0.00140 to 0.00166 0.00174 0.00180 (1.26\*) |
| arrival scan | 2.669 2.571 2.603 to 2.009 2.094 2.009 (0.77\*) | 72.55 67.92 73.46 to 47.94 50.46 48.76 (0.67\*) | 0.00846 0.00819 0.00846 to 0.00586 0.00612 0.00582 (0.69\*) |
| arrival join | 2.090 2.094 2.082 to 1.484 1.539 1.528 (0.73\*) | 34.50 33.90 34.21 to 23.16 22.23 23.98 (0.68\*) | 0.00748 0.00712 0.00725 to 0.00473 0.00471 0.00481 (0.65\*) |
| arrival shuffle | 3.341 3.186 3.299 to 1.494 1.473 1.485 (0.45\*) | 97.88 93.68 96.27 to 28.48 27.37 27.47 (0.29\*) | 0.01250 0.01185 0.01187 to 0.00628 0.00623 0.00614 (0.52\*) |
| arrival all | 2.153 2.095 2.130 to 1.373 1.425 1.394 (0.65\*) | 206.73 197.42 205.86 to 101.88 102.43 102.57 (0.50\*) | 0.02967 0.02853 0.02898 to 0.01853 0.01880 0.01856 (0.64\*) |
| sorted lookup | 0.539 0.534 0.567 to 0.585 0.542 0.591 (1.09) | 0.22 0.21 0.22 to 0.27 0.26 0.27 (1.23\*) | 0.00023 0.00021 0.00023 to 0.00025 0.00026 0.00025 (1.09\*) |
| sorted scan | 2.267 2.338 2.322 to 1.817 1.815 1.824 (0.78\*) | 60.59 56.88 55.65 to 37.80 37.90 38.77 (0.67\*) | 0.00732 0.00705 0.00699 to 0.00497 0.00508 0.00510 (0.72\*) |
| sorted join | 1.536 1.501 1.495 to 1.022 1.066 1.098 (0.71\*) | 22.11 21.55 20.29 to 12.14 12.43 12.78 (0.58\*) | 0.00606 0.00558 0.00588 to 0.00340 0.00338 0.00338 (0.57\*) |
| sorted shuffle | 3.007 2.864 2.919 to 1.225 1.152 1.201 (0.41\*) | 84.93 80.97 84.27 to 20.05 19.05 19.65 (0.23\*) | 0.01107 0.01073 0.01106 to 0.00491 0.00469 0.00477 (0.43\*) |
| sorted all | 1.716 1.691 1.715 to 1.125 1.099 1.141 (0.66\*) | 167.85 159.61 160.43 to 70.26 69.64 71.46 (0.44\*) | 0.02469 0.02357 0.02416 to 0.01353 0.01340 0.01350 (0.56\*) |
