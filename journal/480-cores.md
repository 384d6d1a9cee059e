# `0c74dba` on 480 cores

## Problem

The targets name about 500 cores and 6 billion quotes, and tuning had at most 96 cores. [The summary](#the-summary-at-0c74dba) compares the results with the targets.

## Method

There were 240 worker machines of two cores, and three index machines and a client of eight, for 20 minutes. Starting them took 4.5 minutes, and loading 305 GB in three layouts 84 s.
One machine was cut off from about 70 others until the first queries, without an injected fault.

A script called the cluster command's phases `start`, `limits`, `large-scan` and `optimize`, and its `generate_objects` and `measure_job` for the rest. To save the wait for the workers' exits, it
took each query's figures from the engine. The stand-ins' total for each of the held-out, ASOF, analysts' and open steps was 1 to 6% higher. The large scan and `optimize` are metered.

Names were sorted and shuffled by `random.Random(9)`. The first 11 held-out runs averaged 9.5 s, so all 158 runs would have taken 25 minutes. I interrupted the twelfth, and ran the rest three at a time.
The open queries ran five at a time until their 200 s were up. **So no p95 of all queries alone exists.** `ee8a928` had a timeout of 30 s, and its seeded sample of other queries was dropped.
The 20 ASOF joins include the three alternating ones.

These ran in no step:

- Both layouts: `crossed_markets`, `feed_latency`, `lee_ready_imbalance`, `order_arrival_prices`, `run_up_before_blocks`, `same_microsecond_quotes`, `stale_quotes`, `trades_at_daily_high`, `venue_quantiles`.
- Sorted: `bid_value_distribution`, `quote_bursts`.
- Arrival: `closing_quotes`, `distinct_messages`, `effective_spread`, `markouts`, `most_traded`, `quote_to_trade_ratio`, `realized_volatility`, `symbol_bars`, `trade_value_histogram`, `volume_bars`.

## References

The last day does not depend on the others' size, so I reused the answers of one-day queries from the smaller dataset. My test for such a query also admitted `spread_change_from_history`, whose right answer was then
reported as wrong until I recomputed it. Three references that had exceeded a machine got other `partial` queries. Sorting 464 million quotes in five ranges of time took DuckDB 228 CPU seconds within 9 GB.

## Where the time goes

- **Bytes.** The store moved 26.8 GB/s at 15 ns of CPU time per byte, against 9 ns on 48 machines, where steal time was not counted. A scan of all five days needs 4 to 5 s for that alone.
- **Reading too much, in the unseen queries.** `h08` needs 30 s of each symbol's quotes, and scans 106 to 114 GB on 2,000 workers, twice the day's files. Sorted `h02` and `h10` also scan about twice their days. Their plans were not examined.
- **The ASOF join** on `sorted` has tasks of 1.2 s on average and 2.0 to 2.2 s at most, in a query of 3.9 s. It is about as fast as at `ee8a928`, whose request limit these files do not reach.
- **`table optimize`** used 6,350 CPU seconds, which is 13 s of all cores, on 730 workers. It scanned 84 GB, exchanged 71 GB and wrote 23 GB. The trades took another 12 s.

The attempts on each target are in [billed time](billed-time.md), [tails](tails.md), [the prefetch window](prefetch-window.md), [cells](cells-at-real-size.md), [operators](operator-cpu-time.md) and
[table writes](table-writes.md#the-width-of-table-optimize).

## Every run

The last column has the stage with the longest task: its task count, mean and maximum. The roofline takes pyarrow's speed from a loaded machine, so it varies by about 5% between tables.

### Held-out queries, alone

| Query | Layout | Seconds | Roofline | Dollars | CPU s | Billed s | Requests | Throttled | Workers | MB scanned | MB exchanged | Tail | Longest stage |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| `h14` | sorted-pyarrow | 7.76 | - | 0.0130 | 102 | 157 | 13692 | 0 | 38 | 1192 | 399 | 1.32 | aggregate: 22 x 1.3 s, at most 4.3 |
| `h14` | arrival-pyarrow | 7.71 | - | 0.0278 | 234 | 341 | 27171 | 0 | 75 | 1514 | 1977 | 1.28 | aggregate: 59 x 1.6 s, at most 3.8 |
| `h15` | sorted-pyarrow | 11.6 | - | 0.103 | 421 | 1774 | 71385 | 0 | 261 | 102382 | 4509 | 1.42 | scan, sort, window: 261 x 4.6 s, at most 7.1 |
| `h15` | arrival-pyarrow | 17.5 | - | 0.161 | 551 | 2758 | 109861 | 0 | 294 | 104720 | 4880 | 2.77 | scan, sort, window: 294 x 4.4 s, at most 11.7 |
| `h02` | sorted-pyarrow | 18.0 | - | 0.124 | 462 | 2807 | 52000 | 0 | 216 | 115828 | 0.346 | 1.31 | scan, aggregate: 216 x 2.3 s, at most 9.3 |
| `h02` | arrival-pyarrow | 9.47 | - | 0.0530 | 229 | 789 | 44488 | 0 | 242 | 36043 | 41.6 | 2.04 | scan, sort, window, join, aggregate: 242 x 1.4 s, at most 2.7 |
| `h09` | sorted-pyarrow | 8.47 | - | 0.107 | 321 | 1978 | 63971 | 0 | 431 | 104985 | 234 | 1.29 | scan, aggregate: 431 x 4.0 s, at most 5.6 |
| `h09` | arrival-pyarrow | 9.69 | - | 0.111 | 414 | 1709 | 89781 | 0 | 328 | 115295 | 243 | 1.40 | scan, aggregate: 328 x 4.2 s, at most 6.2 |
| `h07` | sorted-pyarrow | 2.94 | - | 0.00902 | 35.7 | 80.5 | 12090 | 0 | 64 | 6889 | 26.9 | 1.45 | scan, join, aggregate: 64 x 1.0 s, at most 1.6 |
| `h07` | arrival-pyarrow | 6.15 | - | 0.0148 | 58.3 | 201 | 13329 | 0 | 38 | 1856 | 836 | 1.48 | scan, join, aggregate: 38 x 1.2 s, at most 2.6 |
| `h04` | sorted-pyarrow | 4.64 | - | 0.0134 | 31.6 | 149 | 12830 | 0 | 49 | 2408 | 1.77 | 2.00 | scan, ASOF join: 49 x 0.6 s, at most 1.5 |

### Held-out queries, three at a time

| Query | Layout | Seconds | Roofline | Dollars | CPU s | Billed s | Requests | Throttled | Workers | MB scanned | MB exchanged | Tail | Longest stage |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| `h12` | arrival-pyarrow | 12.7 | - | 0.0778 | 118 | 721 | 114748 | 0 | 266 | 58872 | 12.2 | 1.95 | scan, aggregate: 266 x 2.1 s, at most 5.5 |
| `h12` | sorted-pyarrow | 6.10 | - | 0.0153 | 25.9 | 148 | 11409 | 0 | 67 | 2944 | 4.17 | 2.02 | scan, aggregate: 57 x 0.6 s, at most 2.6 |
| `h04` | arrival-pyarrow | 7.55 | - | 0.0474 | 155 | 563 | 54081 | 0 | 203 | 41351 | 21.3 | 1.91 | scan, ASOF join: 203 x 1.9 s, at most 4.5 |
| `h13` | sorted-pyarrow | 9.92 | - | 0.0859 | 396 | 1614 | 45609 | 567 | 282 | 94562 | 0.275 | 1.46 | scan, ASOF join, aggregate: 282 x 5.1 s, at most 7.9 |
| `h13` | arrival-pyarrow | 7.40 | - | 0.0358 | 150 | 471 | 28347 | 0 | 190 | 14765 | 25.6 | 1.89 | scan, ASOF join, aggregate: 190 x 2.0 s, at most 4.7 |
| `h01` | sorted-pyarrow | 14.1 | - | 0.0666 | 361 | 1151 | 41378 | 0 | 217 | 47223 | 1917 | 1.16 | scan, ASOF join, join, aggregate: 217 x 3.5 s, at most 5.5 |
| `h01` | arrival-pyarrow | 16.5 | - | 0.107 | 623 | 1720 | 95997 | 0 | 298 | 55636 | 1508 | 2.09 | scan, ASOF join, join, aggregate: 298 x 4.2 s, at most 9.4 |
| `h11` | sorted-pyarrow | 11.3 | - | 0.0561 | 136 | 709 | 42615 | 0 | 263 | 3394 | 2726 | 2.26 | aggregate: 62 x 1.6 s, at most 4.2 |
| `h11` | arrival-pyarrow | 9.94 | - | 0.0684 | 214 | 851 | 64478 | 0 | 265 | 3854 | 5487 | 2.56 | scan, join, aggregate: 265 x 0.7 s, at most 2.5 |
| `h03` | sorted-pyarrow | 6.95 | - | 0.0460 | 150 | 703 | 31821 | 0 | 212 | 43712 | 42.7 | 1.45 | scan, aggregate: 212 x 2.8 s, at most 4.0 |
| `h03` | arrival-pyarrow | 5.19 | - | 0.0640 | 282 | 709 | 66755 | 0 | 229 | 34478 | 376 | 1.42 | scan, aggregate: 229 x 2.3 s, at most 3.2 |
| `h05` | sorted-pyarrow | 2.41 | - | 0.00712 | 38.4 | 82.2 | 7341 | 0 | 92 | 4700 | 0.589 | 1.63 | scan, sort, window, aggregate: 92 x 0.7 s, at most 1.3 |
| `h05` | arrival-pyarrow | 5.31 | - | 0.0157 | 65.7 | 169 | 16421 | 0 | 93 | 4382 | 6.17 | 2.65 | scan, sort, window, aggregate: 93 x 1.3 s, at most 3.3 |
| `h06` | sorted-pyarrow | 7.70 | - | 0.0211 | 91.4 | 268 | 17356 | 0 | 128 | 11110 | 6.69 | 1.65 | scan, join, aggregate: 128 x 1.6 s, at most 3.1 |
| `h06` | arrival-pyarrow | 9.13 | - | 0.0659 | 269 | 836 | 65301 | 0 | 281 | 43617 | 232 | 1.73 | scan, join, aggregate: 281 x 2.3 s, at most 4.6 |
| `h10` | sorted-pyarrow | 19.9 | - | 0.138 | 350 | 2993 | 65060 | 0 | 319 | 105595 | 11.7 | 1.37 | scan, join, aggregate: 319 x 3.0 s, at most 6.5 |
| `h10` | arrival-pyarrow | 25.5 | - | 0.166 | 524 | 2420 | 144467 | 0 | 319 | 102990 | 448 | 2.68 | scan, join, aggregate: 319 x 2.6 s, at most 9.7 |
| `h08` | sorted-pyarrow | 12.5 | - | 0.400 | 368 | 9984 | 79653 | 0 | 2000 | 106123 | 0.906 | 1.58 | scan, join, aggregate: 2000 x 4.5 s, at most 7.8 |
| `h08` | arrival-pyarrow | 14.0 | - | 0.518 | 667 | 13658 | 120935 | 0 | 2000 | 114065 | 10.6 | 1.46 | scan, join, aggregate: 2000 x 4.1 s, at most 6.8 |

### The ASOF join, alone

| Query | Layout | Seconds | Roofline | Dollars | CPU s | Billed s | Requests | Throttled | Workers | MB scanned | MB exchanged | Tail | Longest stage |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| `effective_spread` | sorted | 3.44 | 1.20 | 0.0195 | 134 | 267 | 14661 | 0 | 186 | 14254 | 5.21 | 1.39 | scan, ASOF join, aggregate: 186 x 1.3 s, at most 2.2 |
| `effective_spread` | sorted | 3.50 | 1.20 | 0.0204 | 136 | 264 | 14748 | 0 | 186 | 14337 | 5.21 | 1.52 | scan, ASOF join, aggregate: 186 x 1.2 s, at most 1.8 |
| `effective_spread` | sorted | 3.80 | 1.20 | 0.0190 | 135 | 261 | 15137 | 0 | 186 | 14279 | 5.21 | 1.58 | scan, ASOF join, aggregate: 186 x 1.2 s, at most 2.0 |
| `effective_spread` | sorted | 3.97 | 1.20 | 0.0206 | 139 | 272 | 16150 | 0 | 186 | 14317 | 5.22 | 1.78 | scan, ASOF join, aggregate: 186 x 1.2 s, at most 1.7 |
| `effective_spread` | sorted | 3.54 | 1.20 | 0.0191 | 132 | 256 | 14672 | 0 | 186 | 14273 | 5.22 | 1.52 | scan, ASOF join, aggregate: 186 x 1.2 s, at most 2.0 |
| `effective_spread` | sorted | 4.15 | 1.20 | 0.0206 | 134 | 267 | 15448 | 0 | 186 | 14261 | 5.22 | 1.88 | scan, ASOF join, aggregate: 186 x 1.2 s, at most 2.4 |
| `effective_spread` | sorted | 3.31 | 1.20 | 0.0190 | 131 | 253 | 14818 | 0 | 186 | 14286 | 5.21 | 1.45 | scan, ASOF join, aggregate: 186 x 1.2 s, at most 2.1 |
| `effective_spread` | sorted | 3.89 | 1.20 | 0.0212 | 140 | 277 | 15590 | 0 | 186 | 14262 | 5.21 | 1.67 | scan, ASOF join, aggregate: 186 x 1.2 s, at most 2.1 |
| `effective_spread` | sorted | 3.73 | 1.20 | 0.0201 | 139 | 269 | 15563 | 0 | 186 | 14282 | 5.22 | 1.47 | scan, ASOF join, aggregate: 186 x 1.2 s, at most 1.8 |
| `effective_spread` | sorted | 4.56 | 1.20 | 0.0219 | 141 | 292 | 16942 | 0 | 186 | 14243 | 5.22 | 1.92 | scan, ASOF join, aggregate: 186 x 1.2 s, at most 1.8 |
| `effective_spread` | sorted | 3.99 | 1.20 | 0.0191 | 135 | 258 | 15350 | 0 | 186 | 14306 | 5.22 | 1.65 | scan, ASOF join, aggregate: 186 x 1.2 s, at most 2.1 |
| `effective_spread` | sorted | 4.45 | 1.20 | 0.0208 | 137 | 276 | 15623 | 0 | 186 | 14265 | 5.22 | 1.97 | scan, ASOF join, aggregate: 186 x 1.2 s, at most 1.9 |
| `effective_spread` | sorted | 3.85 | 1.20 | 0.0202 | 138 | 269 | 15385 | 0 | 186 | 14328 | 5.22 | 1.66 | scan, ASOF join, aggregate: 186 x 1.2 s, at most 1.7 |
| `effective_spread` | sorted | 4.35 | 1.20 | 0.0196 | 135 | 262 | 15417 | 0 | 186 | 14308 | 5.22 | 1.96 | scan, ASOF join, aggregate: 186 x 1.2 s, at most 1.7 |
| `effective_spread` | sorted | 4.14 | 1.20 | 0.0206 | 139 | 272 | 15574 | 0 | 186 | 14383 | 5.22 | 1.79 | scan, ASOF join, aggregate: 186 x 1.2 s, at most 2.2 |
| `effective_spread` | sorted | 3.87 | 1.20 | 0.0196 | 136 | 264 | 15534 | 0 | 186 | 14261 | 5.21 | 1.62 | scan, ASOF join, aggregate: 186 x 1.2 s, at most 2.0 |
| `effective_spread` | sorted | 3.34 | 1.20 | 0.0196 | 130 | 247 | 15006 | 0 | 186 | 14326 | 5.21 | 1.50 | scan, ASOF join, aggregate: 186 x 1.1 s, at most 2.1 |
| `effective_spread` | sorted-pyarrow | 5.55 | 3.27 | 0.0405 | 191 | 637 | 28743 | 0 | 228 | 49469 | 5.22 | 1.42 | scan, ASOF join, aggregate: 228 x 2.4 s, at most 3.7 |
| `effective_spread` | sorted-pyarrow | 5.81 | 3.27 | 0.0371 | 174 | 600 | 25919 | 0 | 228 | 49467 | 5.22 | 1.56 | scan, ASOF join, aggregate: 228 x 2.4 s, at most 4.1 |
| `effective_spread` | sorted-pyarrow | 4.96 | 3.27 | 0.0363 | 174 | 583 | 24904 | 0 | 228 | 49583 | 5.22 | 1.35 | scan, ASOF join, aggregate: 228 x 2.4 s, at most 3.5 |

### The large scan, alone

| Query | Layout | Seconds | Roofline | Dollars | CPU s | Billed s | Requests | Throttled | Workers | MB scanned | MB exchanged | Tail | Longest stage |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| `quote_quality` | sorted-pyarrow+arrival-pyarrow | 16.7 | - | 0.257 | 1150 | 5727 | 119460 | 0 | 576 | 239302 | 0.196 | 1.41 | scan, aggregate: 537 x 5.5 s, at most 10.1 |
| `quote_quality` at `ee8a928` | sorted-pyarrow+arrival-pyarrow | **failed** | - | 0.301 | 1222 | 6534 | 121455 | 5967 | - | - | - | - |  |

### Eight analysts

| Query | Layout | Seconds | Roofline | Dollars | CPU s | Billed s | Requests | Throttled | Workers | MB scanned | MB exchanged | Tail | Longest stage |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| `symbol_trades` | sorted-pyarrow | 0.535 | 0.480 | 0.000033 | 0.0232 | 0.194 | 21 | 0 | 1 | 1.29 | 0 | - | scan, sort: 1 x 0.1 s, at most 0.1 |
| `symbol_bars` | sorted-pyarrow | 0.560 | 0.480 | 0.000034 | 0.0352 | 0.210 | 22 | 0 | 1 | 1.26 | 0 | - | scan, aggregate, sort: 1 x 0.1 s, at most 0.1 |
| `popular_symbol_bars` | sorted-pyarrow | 0.932 | 0.480 | 0.000644 | 1.07 | 4.13 | 858 | 0 | 7 | 179 | 0.00391 | 1.23 | scan, aggregate: 7 x 0.2 s, at most 0.3 |
| `effective_spread` | sorted-pyarrow | 17.2 | 3.33 | 0.121 | 233 | 2242 | 43873 | 2848 | 228 | 50012 | 5.23 | 2.27 | scan, ASOF join, aggregate: 228 x 6.6 s, at most 15.7 |
| `popular_symbol_book_snapshot` | sorted-pyarrow | 2.66 | 0.480 | 0.00373 | 8.33 | 26.4 | 5203 | 0 | 27 | 1201 | 0.00386 | 2.73 | scan: 27 x 0.5 s, at most 2.1 |
| `symbol_trades_with_quotes` | sorted-pyarrow | 0.686 | 0.480 | 0.000048 | 0.0213 | 0.420 | 42 | 0 | 1 | 2.48 | 0 | - | scan, ASOF join, sort: 1 x 0.2 s, at most 0.2 |
| `symbol_closing_quotes` | sorted-pyarrow | 0.563 | 0.480 | 0.000036 | 0.0343 | 0.216 | 27 | 0 | 1 | 1.49 | 0 | - | scan, sort: 1 x 0.1 s, at most 0.1 |
| `markouts` | sorted-pyarrow | 25.5 | 3.30 | 0.144 | 338 | 3516 | 38098 | 2524 | 274 | 51778 | 31.4 | 1.73 | scan, ASOF join, aggregate: 274 x 11.7 s, at most 22.6 |
| `symbol_venue_spreads` | sorted-pyarrow | 1.22 | 0.480 | 0.000048 | 0.0213 | 0.176 | 61 | 0 | 1 | 0.389 | 0 | - | scan, aggregate, sort: 1 x 0.1 s, at most 0.1 |
| `realized_volatility` | sorted-pyarrow | 17.0 | 3.20 | 0.105 | 156 | 2444 | 31587 | 2910 | 212 | 47906 | 60.7 | 1.21 | scan, aggregate: 212 x 10.6 s, at most 14.6 |
| `symbol_trades_with_quotes` | sorted-pyarrow | 1.45 | 0.480 | 0.000076 | 0.0639 | 0.629 | 85 | 0 | 1 | 3.74 | 0 | - | scan, ASOF join, sort: 1 x 0.3 s, at most 0.3 |
| `overnight_gaps` | sorted-pyarrow | 5.36 | 0.933 | 0.00876 | 22.3 | 101 | 8921 | 0 | 63 | 5301 | 2.46 | 1.46 | scan, aggregate: 63 x 1.3 s, at most 2.7 |
| `popular_symbol_closing_quotes` | sorted-pyarrow | 3.00 | 0.480 | 0.00102 | 1.26 | 10.5 | 880 | 100 | 7 | 35.2 | 9.56 | 1.04 | sort: 7 x 0.2 s, at most 0.5 |
| `symbol_closing_quotes` | sorted-pyarrow | 0.870 | 0.480 | 0.000049 | 0.0323 | 0.516 | 39 | 4 | 1 | 1.51 | 0 | - | scan, sort: 1 x 0.3 s, at most 0.3 |
| `watchlist_spreads` | sorted-pyarrow | 7.45 | - | 0.00979 | 17.2 | 182 | 5541 | 1885 | 31 | 3869 | 0.134 | 1.54 | scan, aggregate: 31 x 3.6 s, at most 5.1 |
| `popular_symbol_trades_with_quotes` | sorted-pyarrow | 8.83 | 0.480 | 0.00764 | 9.80 | 118 | 5492 | 1531 | 20 | 758 | 64.6 | 1.73 | scan, ASOF join: 20 x 1.5 s, at most 2.9 |
| `closing_quotes` | sorted-pyarrow | 14.1 | - | 0.0909 | 176 | 2023 | 28075 | 3125 | 203 | 47121 | 0.284 | 1.32 | scan: 203 x 8.9 s, at most 12.5 |
| `symbol_closing_quotes` | sorted-pyarrow | 0.591 | 0.480 | 0.000035 | 0.0362 | 0.286 | 21 | 0 | 1 | 1.44 | 0 | - | scan, sort: 1 x 0.1 s, at most 0.1 |
| `symbol_venue_spreads` | sorted-pyarrow | 0.668 | 0.480 | 0.000037 | 0.0208 | 0.224 | 29 | 0 | 1 | 0.328 | 0 | - | scan, aggregate, sort: 1 x 0.1 s, at most 0.1 |
| `venue_spread_at_trades` | sorted-pyarrow | 20.3 | 3.28 | 0.0838 | 202 | 1787 | 33164 | 1946 | 226 | 49904 | 3.32 | 2.28 | scan, ASOF join, aggregate: 226 x 7.1 s, at most 17.8 |
| `volume_bars` | sorted-pyarrow | 11.9 | - | 0.0223 | 40.8 | 371 | 18543 | 0 | 68 | 6249 | 0.190 | 3.52 | scan, join, aggregate: 35 x 1.7 s, at most 6.9 |
| `top_symbol_next_quote` | sorted-pyarrow | 6.38 | 1.04 | 0.0140 | 31.5 | 239 | 9629 | 3972 | 68 | 5160 | 0.0126 | 1.57 | scan, ASOF join, aggregate: 68 x 2.9 s, at most 4.6 |
| `trade_value_histogram` | sorted-pyarrow | 2.13 | 0.770 | 0.00829 | 14.1 | 71.2 | 6876 | 0 | 125 | 714 | 0.0313 | 1.96 | scan, aggregate: 125 x 0.3 s, at most 1.1 |
| `most_traded` | sorted-pyarrow | 1.36 | 0.764 | 0.00354 | 9.52 | 26.0 | 5253 | 0 | 39 | 911 | 0.740 | 1.27 | scan, aggregate: 39 x 0.4 s, at most 0.5 |
| `symbol_bars` | sorted-pyarrow | 0.516 | 0.480 | 0.000032 | 0.0217 | 0.168 | 20 | 0 | 1 | 1.21 | 0 | - | scan, aggregate, sort: 1 x 0.1 s, at most 0.1 |
| `symbol_trades` | sorted-pyarrow | 0.525 | 0.480 | 0.000030 | 0.0248 | 0.126 | 18 | 0 | 1 | 1.25 | 0 | - | scan, sort: 1 x 0.0 s, at most 0.0 |
| `popular_symbol_trades` | sorted-pyarrow | 3.22 | 0.480 | 0.00137 | 4.71 | 11.7 | 1230 | 0 | 17 | 232 | 0 | 1.16 | scan, sort: 17 x 0.4 s, at most 0.5 |
| `quote_to_trade_ratio` | sorted-pyarrow | 12.2 | 2.58 | 0.0697 | 112 | 1284 | 34717 | 2405 | 189 | 47223 | 20.5 | 1.92 | scan, aggregate: 189 x 4.7 s, at most 7.5 |
| `spread_by_symbol` | sorted-pyarrow | 15.7 | 5.44 | 0.0970 | 281 | 2193 | 40720 | 2785 | 213 | 80053 | 1.28 | 1.30 | scan, aggregate: 213 x 9.7 s, at most 13.1 |
| `symbol_trades` | sorted-pyarrow | 1.45 | 0.480 | 0.000057 | 0.0285 | 0.390 | 68 | 0 | 1 | 1.29 | 0 | - | scan, sort: 1 x 0.2 s, at most 0.2 |
| `symbol_bars` | sorted-pyarrow | 0.949 | 0.480 | 0.000045 | 0.0275 | 0.208 | 50 | 0 | 1 | 1.22 | 0 | - | scan, aggregate, sort: 1 x 0.1 s, at most 0.1 |
| `popular_symbol_venue_spreads` | sorted-pyarrow | 1.99 | 0.480 | 0.00212 | 3.02 | 20.1 | 2339 | 1119 | 17 | 132 | 0.00369 | 1.79 | scan, aggregate: 17 x 0.6 s, at most 1.2 |
| `symbol_trades_with_quotes` | sorted-pyarrow | 0.566 | 0.480 | 0.000039 | 0.0459 | 0.316 | 28 | 0 | 1 | 1.92 | 0 | - | scan, ASOF join, sort: 1 x 0.1 s, at most 0.1 |
| `symbol_venue_spreads` | sorted-pyarrow | 0.571 | 0.480 | 0.000034 | 0.0266 | 0.219 | 21 | 0 | 1 | 0.377 | 0 | - | scan, aggregate, sort: 1 x 0.1 s, at most 0.1 |
| `message_rate` | sorted-pyarrow | 11.5 | 4.46 | 0.113 | 210 | 2569 | 36456 | 2335 | 348 | 98138 | 1.11 | 1.39 | scan, aggregate: 348 x 6.7 s, at most 9.6 |
| `quotes_around_largest_trades` | sorted-pyarrow | 5.92 | - | 0.00868 | 10.4 | 135 | 6223 | 0 | 35 | 2736 | 0.211 | 1.58 | scan, sort: 35 x 1.5 s, at most 2.9 |
| `market_betas` | sorted-pyarrow | 4.61 | 0.924 | 0.0157 | 28.4 | 189 | 13444 | 0 | 97 | 6496 | 63.1 | 1.86 | scan, aggregate, sort, window: 97 x 1.2 s, at most 2.3 |
| `symbol_book_snapshot` | sorted-pyarrow | 0.583 | 0.480 | 0.000031 | 0.0256 | 0.145 | 21 | 0 | 1 | 0.665 | 0 | - | scan, sort, window: 1 x 0.1 s, at most 0.1 |
| `symbol_book_snapshot` | sorted-pyarrow | 0.499 | 0.480 | 0.000033 | 0.0325 | 0.227 | 18 | 0 | 1 | 0.657 | 0 | - | scan, sort, window: 1 x 0.1 s, at most 0.1 |
| `symbol_book_snapshot` | sorted-pyarrow | 0.598 | 0.480 | 0.000044 | 0.0526 | 0.471 | 30 | 0 | 1 | 1.33 | 0 | - | scan, sort, window: 1 x 0.2 s, at most 0.2 |

### On the optimized tables

| Query | Layout | Seconds | Roofline | Dollars | CPU s | Billed s | Requests | Throttled | Workers | MB scanned | MB exchanged | Tail | Longest stage |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| `symbol_trades_with_quotes` | arrival-pyarrow | 0.586 | - | 0.000054 | 0.117 | 0.458 | 55 | 0 | 1 | 1.15 | 0 | - | scan, ASOF join, sort: 1 x 0.1 s, at most 0.1 |
| `effective_spread` | arrival-pyarrow | 3.88 | - | 0.0224 | 136 | 284 | 19086 | 0 | 184 | 12294 | 5.21 | 1.75 | scan, ASOF join, aggregate: 184 x 1.1 s, at most 2.2 |

### Open queries, five at a time

| Query | Layout | Seconds | Roofline | Dollars | CPU s | Billed s | Requests | Throttled | Workers | MB scanned | MB exchanged | Tail | Longest stage |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| `quote_gaps` | sorted-pyarrow | 19.3 | 2.42 | 0.118 | 218 | 2776 | 35824 | 1459 | 395 | 44425 | 4.11 | 2.18 | scan, sort, window, aggregate: 395 x 6.5 s, at most 16.3 |
| `venue_share_pivot` | sorted-pyarrow | 2.34 | 0.798 | 0.00542 | 11.1 | 39.1 | 8647 | 0 | 34 | 1552 | 0.0173 | 1.40 | scan, join, aggregate: 34 x 0.9 s, at most 1.5 |
| `venue_share_pivot` | arrival-pyarrow | 6.67 | 0.727 | 0.0101 | 19.6 | 74.6 | 15909 | 0 | 48 | 924 | 0.0171 | 4.62 | scan, join, aggregate: 48 x 0.9 s, at most 2.7 |
| `quote_gaps` | arrival-pyarrow | 19.0 | 2.59 | 0.150 | 410 | 2965 | 69643 | 0 | 401 | 47804 | 101 | 2.36 | scan, sort, window, aggregate: 401 x 6.7 s, at most 16.2 |
| `venue_coverage` | sorted-pyarrow | 14.3 | 2.81 | 0.0965 | 249 | 2111 | 47650 | 2009 | 216 | 38101 | 105 | 1.22 | scan, aggregate: 216 x 8.9 s, at most 11.5 |
| `venue_coverage` | arrival-pyarrow | 17.1 | 3.09 | 0.0949 | 246 | 1738 | 64894 | 0 | 234 | 34184 | 19.7 | 2.20 | scan, aggregate: 234 x 6.2 s, at most 15.6 |
| `quotes_after_sweeps` | sorted-pyarrow | 8.08 | 2.78 | 0.103 | 170 | 2001 | 35080 | 867 | 465 | 53793 | 0.207 | 1.46 | scan, join, aggregate: 465 x 3.9 s, at most 5.7 |
| `quotes_after_sweeps` | arrival-pyarrow | 9.99 | 3.17 | 0.0876 | 278 | 1482 | 54785 | 0 | 469 | 65130 | 0.192 | 2.40 | scan, join, aggregate: 469 x 2.8 s, at most 4.9 |
| `market_betas` | sorted-pyarrow | 4.56 | 0.924 | 0.0170 | 29.0 | 218 | 13136 | 0 | 97 | 6491 | 63.1 | 1.58 | scan, aggregate, sort, window: 97 x 1.3 s, at most 2.7 |
| `market_betas` | arrival-pyarrow | 9.96 | 0.986 | 0.0182 | 40.5 | 193 | 15190 | 0 | 71 | 7076 | 69.7 | 3.30 | scan, aggregate, sort, window: 71 x 1.5 s, at most 5.4 |
| `time_weighted_spread` | sorted-pyarrow | 18.6 | 3.12 | 0.130 | 369 | 3161 | 36187 | 1209 | 415 | 45962 | 4.99 | 1.85 | scan, sort, window, aggregate: 415 x 7.1 s, at most 15.3 |
| `time_weighted_spread` | arrival-pyarrow | 28.5 | 3.82 | 0.203 | 658 | 3938 | 84940 | 0 | 442 | 56730 | 158 | 3.06 | scan, sort, window, aggregate: 442 x 7.6 s, at most 26.3 |
| `liquidity_deciles` | sorted-pyarrow | 13.0 | - | 0.0772 | 185 | 1595 | 46015 | 1190 | 182 | 48186 | 0.920 | 1.26 | scan, aggregate: 181 x 8.2 s, at most 10.5 |
| `liquidity_deciles` | arrival-pyarrow | 13.7 | - | 0.0843 | 220 | 1313 | 76277 | 0 | 259 | 45021 | 26.2 | 2.14 | scan, aggregate: 228 x 4.7 s, at most 10.5 |
| `rolling_median_outliers` | sorted-pyarrow | 0.977 | - | 0.000375 | 0.962 | 3.29 | 340 | 0 | 4 | 49.0 | 0.151 | 1.20 | scan, sort, window: 4 x 0.3 s, at most 0.4 |
| `rolling_median_outliers` | arrival-pyarrow | 2.51 | - | 0.00373 | 11.2 | 36.6 | 4150 | 0 | 32 | 3589 | 1.70 | 1.55 | scan, sort, window: 32 x 0.8 s, at most 1.6 |
| `markout_curve` | sorted-pyarrow | 17.5 | 3.93 | 0.119 | 280 | 2317 | 59918 | 30 | 325 | 56910 | 61.7 | 2.01 | scan, ASOF join, aggregate: 325 x 6.2 s, at most 14.9 |
| `markout_curve` | arrival-pyarrow | 23.3 | 4.82 | 0.252 | 804 | 4276 | 204925 | 0 | 414 | 83616 | 4489 | 1.70 | scan, ASOF join, aggregate: 414 x 7.7 s, at most 14.2 |
| `order_flow_regression` | sorted-pyarrow | 9.80 | - | 0.0638 | 225 | 1218 | 39336 | 85 | 223 | 43582 | 186 | 1.51 | scan, sort, window, aggregate: 223 x 4.9 s, at most 7.9 |
| `order_flow_regression` | arrival-pyarrow | 11.2 | - | 0.0696 | 254 | 1123 | 35683 | 0 | 277 | 14821 | 335 | 1.95 | scan, sort, window, aggregate: 277 x 3.4 s, at most 7.7 |
| `overlapping_blocks` | sorted-pyarrow | 2.32 | 0.760 | 0.00675 | 12.3 | 58.7 | 8618 | 0 | 51 | 3361 | 2.83 | 1.30 | scan, join, aggregate: 45 x 0.3 s, at most 0.8 |
| `overlapping_blocks` | arrival-pyarrow | 2.13 | 0.769 | 0.0101 | 12.0 | 58.8 | 16705 | 0 | 50 | 2698 | 2.22 | 1.11 | scan, join, aggregate: 44 x 0.3 s, at most 0.5 |
| `quotes_around_largest_trades` | sorted-pyarrow | 2.72 | - | 0.00479 | 8.22 | 51.9 | 4797 | 0 | 35 | 2780 | 0.211 | 1.22 | scan, sort: 35 x 0.5 s, at most 0.7 |
| `quotes_around_largest_trades` | arrival-pyarrow | 7.29 | - | 0.0348 | 34.7 | 605 | 17553 | 0 | 488 | 6687 | 0.470 | 1.26 | scan, join, aggregate: 488 x 0.8 s, at most 2.0 |
| `top_symbol_next_quote` | sorted-pyarrow | 6.25 | 1.02 | 0.0120 | 30.9 | 173 | 8775 | 0 | 68 | 5140 | 0.0126 | 1.78 | scan, ASOF join, aggregate: 68 x 2.0 s, at most 4.0 |
| `top_symbol_next_quote` | arrival-pyarrow | 30.1 | 7.30 | 0.126 | 274 | 2407 | 77175 | 0 | 336 | 113104 | 0.0531 | 4.44 | scan, ASOF join, aggregate: 336 x 5.9 s, at most 28.1 |
| `latency_quantiles` | sorted-pyarrow | 19.1 | 2.73 | 0.127 | 269 | 2692 | 52261 | 0 | 248 | 53004 | 1147 | 1.94 | scan, aggregate: 248 x 8.2 s, at most 14.8 |
| `latency_quantiles` | arrival-pyarrow | 28.9 | 3.27 | 0.175 | 499 | 3506 | 94625 | 0 | 251 | 50785 | 3608 | 1.42 | scan, aggregate: 251 x 12.0 s, at most 19.0 |
| `largest_late_quotes` | sorted-pyarrow | 21.7 | 6.31 | 0.174 | 244 | 4353 | 66486 | 0 | 419 | 107100 | 0.626 | 1.89 | scan, sort: 419 x 9.7 s, at most 17.2 |
| `largest_late_quotes` | arrival-pyarrow | 18.4 | 8.01 | 0.202 | 384 | 4877 | 91785 | 0 | 462 | 129912 | 0.833 | 1.63 | scan, sort: 462 x 10.0 s, at most 17.3 |
| `trades_at_unquoted_prices` | sorted-pyarrow | 5.39 | 2.62 | 0.0968 | 142 | 1513 | 52682 | 0 | 613 | 41838 | 547 | 1.56 | scan, aggregate: 613 x 1.6 s, at most 2.8 |
| `trades_at_unquoted_prices` | arrival-pyarrow | 9.12 | 2.58 | 0.0807 | 200 | 872 | 95715 | 0 | 202 | 14857 | 1147 | 1.62 | scan, aggregate: 171 x 2.4 s, at most 4.5 |
| `spread_by_symbol` | sorted-pyarrow | 9.21 | 5.27 | 0.0788 | 263 | 1405 | 46681 | 0 | 213 | 71839 | 1.29 | 1.23 | scan, aggregate: 213 x 6.0 s, at most 7.8 |
| `spread_by_symbol` | arrival-pyarrow | 8.79 | 6.30 | 0.112 | 416 | 1555 | 110066 | 0 | 289 | 44481 | 69.1 | 1.31 | scan, aggregate: 289 x 4.9 s, at most 6.8 |
| `block_trades` | sorted-pyarrow | 4.95 | 0.932 | 0.0244 | 32.0 | 370 | 17207 | 0 | 156 | 8286 | 20.2 | 1.42 | scan: 156 x 0.6 s, at most 1.3 |
| `block_trades` | arrival-pyarrow | 8.11 | 1.00 | 0.0294 | 41.6 | 463 | 19215 | 0 | 159 | 9459 | 23.1 | 1.74 | scan: 159 x 1.0 s, at most 3.3 |
| `symbol_trades` | sorted-pyarrow | 1.03 | 0.480 | 0.000042 | 0.0273 | 0.197 | 44 | 0 | 1 | 1.29 | 0 | - | scan, sort: 1 x 0.1 s, at most 0.1 |
| `symbol_trades` | arrival-pyarrow | 4.43 | 0.734 | 0.00487 | 7.75 | 60.7 | 5022 | 0 | 34 | 2427 | 0.0612 | 2.24 | scan: 34 x 1.1 s, at most 1.7 |
| `message_rate` | sorted-pyarrow | 14.9 | 4.42 | 0.151 | 228 | 3424 | 54840 | 2212 | 348 | 90026 | 1.12 | 1.44 | scan, aggregate: 348 x 8.8 s, at most 11.7 |
| `message_rate` | arrival-pyarrow | 9.92 | 4.98 | 0.143 | 212 | 1935 | 163178 | 0 | 342 | 63597 | 0.140 | 1.45 | scan, aggregate: 342 x 5.1 s, at most 7.7 |
| `flickering_bids` | sorted-pyarrow | 19.0 | 2.81 | 0.100 | 230 | 2281 | 35496 | 2418 | 234 | 41280 | 0.0194 | 1.91 | scan, aggregate, sort: 234 x 9.2 s, at most 17.7 |
| `flickering_bids` | arrival-pyarrow | 28.9 | 3.33 | 0.102 | 419 | 2118 | 54354 | 0 | 236 | 39729 | 0.0279 | 3.18 | scan, aggregate, sort: 236 x 8.1 s, at most 27.9 |
| `spread_change_from_history` | sorted-pyarrow | 13.3 | 5.07 | 0.107 | 174 | 2409 | 48463 | 1939 | 265 | 90218 | 1.27 | 1.33 | scan, aggregate: 265 x 8.6 s, at most 12.3 |
| `spread_change_from_history` | arrival-pyarrow | 10.5 | 6.01 | 0.159 | 373 | 2167 | 179566 | 0 | 337 | 51498 | 57.2 | 1.38 | scan, aggregate: 337 x 5.7 s, at most 8.5 |
| `symbol_trades_with_quotes` | sorted-pyarrow | 0.655 | 0.480 | 0.000045 | 0.0474 | 0.366 | 39 | 0 | 1 | 3.74 | 0 | - | scan, ASOF join, sort: 1 x 0.2 s, at most 0.2 |
| `symbol_trades_with_quotes` | arrival-pyarrow | 8.64 | 3.95 | 0.0570 | 94.5 | 751 | 56704 | 0 | 205 | 51732 | 0.143 | 1.98 | scan, ASOF join: 205 x 3.3 s, at most 5.5 |
| `symbol_book_snapshot` | sorted-pyarrow | 0.361 | 0.480 | 0.000029 | 0.0297 | 0.174 | 13 | 0 | 1 | 0.665 | 0 | - | scan, sort, window: 1 x 0.1 s, at most 0.1 |
| `symbol_book_snapshot` | arrival-pyarrow | 3.43 | 3.55 | 0.0256 | 43.6 | 192 | 42084 | 0 | 143 | 15977 | 0.0121 | 1.66 | scan: 143 x 1.1 s, at most 1.7 |
| `intraday_volume_profile` | sorted-pyarrow | 2.16 | 0.798 | 0.00536 | 19.1 | 57.3 | 6177 | 0 | 56 | 3345 | 0.0258 | 1.21 | scan, join, aggregate: 56 x 0.8 s, at most 1.3 |
| `intraday_volume_profile` | arrival-pyarrow | 2.13 | 0.807 | 0.0105 | 25.7 | 90.0 | 11456 | 0 | 131 | 3263 | 0.0267 | 1.49 | scan, join, aggregate: 131 x 0.5 s, at most 1.0 |
| `venue_spread_at_trades` | sorted-pyarrow | 16.2 | 3.22 | 0.103 | 215 | 1923 | 50454 | 250 | 226 | 41186 | 3.32 | 1.81 | scan, ASOF join, aggregate: 226 x 7.9 s, at most 14.7 |
| `venue_spread_at_trades` | arrival-pyarrow | 27.8 | 3.70 | 0.169 | 475 | 3617 | 81976 | 0 | 306 | 50967 | 45.2 | 2.23 | scan, ASOF join, aggregate: 306 x 10.6 s, at most 25.9 |
| `reordered_quotes` | sorted-pyarrow | 28.6 | 6.05 | 0.200 | 734 | 5188 | 49032 | 121 | 454 | 53942 | 9.41 | 2.33 | scan, sort, window, aggregate: 454 x 10.7 s, at most 26.4 |
| `reordered_quotes` | arrival-pyarrow | 47.3 | 6.38 | 0.303 | 1129 | 7206 | 112279 | 0 | 454 | 62804 | 1251 | 3.46 | scan, sort, window, aggregate: 454 x 11.8 s, at most 30.5 |
| `symbol_venue_spreads` | sorted-pyarrow | 0.559 | 0.480 | 0.000032 | 0.0235 | 0.148 | 22 | 0 | 1 | 0.377 | 0 | - | scan, aggregate, sort: 1 x 0.1 s, at most 0.1 |
| `symbol_venue_spreads` | arrival-pyarrow | 4.11 | 2.99 | 0.0369 | 40.0 | 278 | 58711 | 0 | 138 | 17694 | 0.00971 | 1.56 | scan, aggregate: 138 x 1.8 s, at most 2.6 |
| `quote_quality` | sorted-pyarrow | 14.1 | 5.87 | 0.215 | 582 | 5183 | 59497 | 0 | 537 | 109481 | 0.154 | 1.24 | scan, aggregate: 537 x 9.1 s, at most 12.3 |
| `quote_quality` | arrival-pyarrow | 18.3 | 7.10 | 0.249 | 621 | 5526 | 101762 | 0 | 576 | 131684 | 0.0688 | 1.67 | scan, aggregate: 576 x 9.0 s, at most 13.7 |
| `distinct_timestamps` | sorted-pyarrow | 11.7 | 2.42 | 0.148 | 292 | 3014 | 36346 | 0 | 629 | 50514 | 0.162 | 2.10 | scan, aggregate: 629 x 4.5 s, at most 10.4 |
| `distinct_timestamps` | arrival-pyarrow | 14.9 | 2.51 | 0.162 | 370 | 3188 | 61809 | 0 | 634 | 60965 | 38.1 | 2.74 | scan, aggregate: 634 x 4.2 s, at most 12.3 |
| `top_symbol_order_imbalance` | sorted-pyarrow | 7.78 | 0.906 | 0.0231 | 59.9 | 427 | 11098 | 0 | 114 | 6187 | 5.58 | 1.63 | scan, sort, window, aggregate: 114 x 3.3 s, at most 6.0 |
| `top_symbol_order_imbalance` | arrival-pyarrow | 15.0 | 5.07 | 0.111 | 251 | 2094 | 69532 | 0 | 287 | 116013 | 8.32 | 1.96 | scan, sort, window, aggregate: 287 x 6.7 s, at most 13.8 |
| `daily_bid_bars` | sorted-pyarrow | 11.4 | 4.68 | 0.135 | 261 | 2964 | 56393 | 0 | 395 | 95269 | 1.69 | 1.30 | scan, aggregate: 395 x 6.9 s, at most 9.4 |
| `daily_bid_bars` | arrival-pyarrow | 12.6 | 5.59 | 0.156 | 469 | 2643 | 135683 | 0 | 428 | 71022 | 148 | 1.63 | scan, aggregate: 428 x 5.7 s, at most 10.0 |
| `symbol_closing_quotes` | sorted-pyarrow | 0.680 | 0.480 | 0.000037 | 0.0290 | 0.287 | 25 | 0 | 1 | 1.44 | 0 | - | scan, sort: 1 x 0.1 s, at most 0.1 |
| `symbol_closing_quotes` | arrival-pyarrow | 5.23 | 3.34 | 0.00940 | 12.6 | 101 | 11543 | 0 | 69 | 4920 | 0.219 | 2.82 | scan: 69 x 0.9 s, at most 4.1 |
| `correlated_pairs` | sorted-pyarrow | 2.80 | - | 0.00569 | 16.2 | 49.1 | 7292 | 0 | 50 | 3281 | 8.99 | 1.45 | scan, join, aggregate: 50 x 0.7 s, at most 1.1 |
| `correlated_pairs` | arrival-pyarrow | 2.89 | - | 0.00578 | 22.0 | 57.0 | 6704 | 0 | 56 | 4549 | 24.0 | 1.23 | scan, join, aggregate: 56 x 0.7 s, at most 1.0 |
| `trade_bursts` | sorted-pyarrow | 8.36 | 0.752 | 0.0573 | 149 | 808 | 50295 | 0 | 138 | 2820 | 2381 | 1.72 | sort, window, join, aggregate: 100 x 0.9 s, at most 2.6 |
| `trade_bursts` | arrival-pyarrow | 9.24 | 0.756 | 0.0598 | 169 | 780 | 58798 | 0 | 144 | 3726 | 2933 | 2.20 | scan, sort, window: 100 x 0.7 s, at most 1.4 |
| `watchlist_spreads` | sorted-pyarrow | 3.67 | - | 0.00584 | 14.4 | 58.0 | 6730 | 0 | 31 | 2448 | 0.134 | 1.87 | scan, aggregate: 31 x 1.3 s, at most 2.3 |
| `watchlist_spreads` | arrival-pyarrow | 7.25 | - | 0.0445 | 118 | 495 | 49640 | 0 | 200 | 41534 | 3.34 | 2.20 | scan, aggregate: 200 x 2.1 s, at most 5.0 |
| `daily_trade_statistics` | sorted-pyarrow | 5.15 | 0.860 | 0.0115 | 41.8 | 130 | 10902 | 0 | 59 | 3734 | 286 | 1.45 | scan, aggregate: 59 x 1.6 s, at most 2.6 |
| `daily_trade_statistics` | arrival-pyarrow | 16.4 | 0.851 | 0.0275 | 104 | 420 | 21141 | 0 | 64 | 3849 | 1058 | 1.31 | aggregate: 21 x 3.0 s, at most 6.0 |
| `conflicting_quotes` | sorted-pyarrow | 25.0 | 2.67 | 0.120 | 419 | 2874 | 31432 | 211 | 255 | 25180 | 0.0270 | 2.03 | scan, join, aggregate: 255 x 10.5 s, at most 23.0 |
| `conflicting_quotes` | arrival-pyarrow | 20.7 | 2.87 | 0.126 | 477 | 2912 | 36523 | 0 | 270 | 22963 | 0.0285 | 1.73 | scan, join, aggregate: 270 x 10.2 s, at most 19.7 |
| `last_quote_before_time` | sorted-pyarrow | 0.716 | - | 0.000044 | 0.0427 | 0.391 | 35 | 0 | 1 | 2.35 | 0 | - | scan, sort: 1 x 0.2 s, at most 0.2 |
| `last_quote_before_time` | arrival-pyarrow | 2.10 | - | 0.00784 | 6.26 | 110 | 3741 | 0 | 242 | 926 | 0.0220 | 1.59 | scan, sort: 242 x 0.3 s, at most 0.7 |
| `sector_liquidity` | sorted-pyarrow | 18.0 | 5.37 | 0.182 | 453 | 4318 | 60877 | 406 | 477 | 92049 | 0.548 | 1.81 | scan, join, aggregate: 477 x 8.5 s, at most 16.8 |
| `sector_liquidity` | arrival-pyarrow | 21.7 | 6.50 | 0.249 | 828 | 5278 | 120543 | 0 | 564 | 87617 | 0.272 | 2.20 | scan, join, aggregate: 564 x 8.8 s, at most 20.5 |
| `trades_at_quote_updates` | sorted-pyarrow | 6.28 | 3.07 | 0.0437 | 182 | 787 | 25603 | 0 | 276 | 49293 | 0.0344 | 1.70 | scan, join, aggregate: 276 x 2.6 s, at most 4.7 |
| `trades_at_quote_updates` | arrival-pyarrow | 7.65 | 3.40 | 0.0570 | 230 | 905 | 43538 | 0 | 304 | 56914 | 0.0383 | 1.96 | scan, join, aggregate: 304 x 2.7 s, at most 4.0 |
| `overnight_gaps` | sorted-pyarrow | 4.37 | 0.921 | 0.00785 | 21.0 | 90.0 | 8413 | 0 | 63 | 5301 | 2.46 | 1.22 | scan, aggregate: 63 x 1.2 s, at most 2.2 |
| `overnight_gaps` | arrival-pyarrow | 4.78 | 0.959 | 0.0132 | 38.7 | 173 | 11045 | 0 | 67 | 6265 | 41.8 | 1.49 | scan, aggregate: 67 x 2.1 s, at most 3.5 |
| `price_improvement` | sorted-pyarrow | 9.47 | 3.07 | 0.0644 | 250 | 1096 | 40397 | 0 | 235 | 45251 | 6.32 | 1.79 | scan, ASOF join, aggregate: 235 x 4.2 s, at most 8.2 |
| `price_improvement` | arrival-pyarrow | 10.9 | 3.41 | 0.106 | 422 | 1559 | 79608 | 0 | 312 | 54473 | 327 | 1.79 | scan, ASOF join, aggregate: 312 x 4.4 s, at most 8.7 |

### Alternating builds, alone

| Query | Layout | Seconds | Roofline | Dollars | CPU s | Billed s | Requests | Throttled | Workers | MB scanned | MB exchanged | Tail | Longest stage |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| `effective_spread` at `ee8a928` | sorted | 4.60 | 1.16 | 0.0205 | 144 | 257 | 15203 | 0 | 137 | 12870 | 40.4 | 1.56 | scan, ASOF join, aggregate: 137 x 1.6 s, at most 2.2 |
| `markout_curve` at `ee8a928` | sorted | 10.6 | 1.29 | 0.0275 | 200 | 356 | 21255 | 0 | 178 | 16348 | 96.6 | 1.60 | ASOF join, aggregate, sort: 1 x 6.2 s, at most 6.2 |
| `symbol_trades_with_quotes` at `ee8a928` | sorted-pyarrow | 0.694 | 0.480 | 0.000053 | 0.0672 | 0.490 | 49 | 0 | 1 | 3.77 | 0 | - | scan, ASOF join, sort: 1 x 0.2 s, at most 0.2 |
| `symbol_bars` at `ee8a928` | sorted-pyarrow | 0.463 | 0.480 | 0.000034 | 0.0239 | 0.202 | 23 | 0 | 1 | 1.26 | 0 | - | scan, aggregate, sort: 1 x 0.1 s, at most 0.1 |
| `effective_spread` | sorted | 3.90 | 1.16 | 0.0203 | 137 | 263 | 16002 | 0 | 186 | 14320 | 5.22 | 1.57 | scan, ASOF join, aggregate: 186 x 1.2 s, at most 2.3 |
| `markout_curve` | sorted | 4.22 | 1.29 | 0.0293 | 185 | 403 | 20981 | 0 | 278 | 18852 | 55.4 | 1.54 | scan, ASOF join, aggregate: 278 x 1.2 s, at most 2.2 |
| `symbol_trades_with_quotes` | sorted-pyarrow | 0.566 | 0.480 | 0.000039 | 0.0532 | 0.260 | 33 | 0 | 1 | 3.74 | 0 | - | scan, ASOF join, sort: 1 x 0.1 s, at most 0.1 |
| `symbol_bars` | sorted-pyarrow | 0.554 | 0.480 | 0.000032 | 0.0232 | 0.169 | 21 | 0 | 1 | 1.26 | 0 | - | scan, aggregate, sort: 1 x 0.1 s, at most 0.1 |
| `effective_spread` at `ee8a928` | sorted | 3.63 | 1.16 | 0.0192 | 139 | 241 | 14358 | 0 | 137 | 12893 | 53.8 | 1.25 | scan, ASOF join, aggregate: 137 x 1.5 s, at most 2.0 |
| `markout_curve` at `ee8a928` | sorted | 5.96 | 1.29 | 0.0240 | 182 | 317 | 17425 | 0 | 178 | 16225 | 46.0 | 1.54 | scan, ASOF join, aggregate: 178 x 1.5 s, at most 3.0 |
| `symbol_trades_with_quotes` at `ee8a928` | sorted-pyarrow | 0.548 | 0.480 | 0.000043 | 0.0577 | 0.319 | 38 | 0 | 1 | 3.77 | 0 | - | scan, ASOF join, sort: 1 x 0.1 s, at most 0.1 |
| `symbol_bars` at `ee8a928` | sorted-pyarrow | 0.401 | 0.480 | 0.000031 | 0.0284 | 0.163 | 18 | 0 | 1 | 1.26 | 0 | - | scan, aggregate, sort: 1 x 0.1 s, at most 0.1 |
| `effective_spread` | sorted | 3.16 | 1.16 | 0.0185 | 130 | 252 | 14654 | 0 | 186 | 14242 | 5.21 | 1.32 | scan, ASOF join, aggregate: 186 x 1.2 s, at most 1.8 |
| `markout_curve` | sorted | 4.25 | 1.29 | 0.0303 | 188 | 407 | 20919 | 0 | 278 | 18900 | 55.3 | 1.58 | scan, ASOF join, aggregate: 278 x 1.2 s, at most 2.3 |
| `symbol_trades_with_quotes` | sorted-pyarrow | 0.667 | 0.480 | 0.000045 | 0.0412 | 0.374 | 39 | 0 | 1 | 3.74 | 0 | - | scan, ASOF join, sort: 1 x 0.2 s, at most 0.2 |
| `symbol_bars` | sorted-pyarrow | 0.593 | 0.480 | 0.000033 | 0.0258 | 0.139 | 25 | 0 | 1 | 1.26 | 0 | - | scan, aggregate, sort: 1 x 0.0 s, at most 0.0 |
| `effective_spread` at `ee8a928` | sorted | 4.50 | 1.16 | 0.0196 | 137 | 243 | 14523 | 0 | 137 | 12854 | 30.9 | 1.64 | scan, ASOF join, aggregate: 137 x 1.5 s, at most 2.2 |
| `markout_curve` at `ee8a928` | sorted | 5.90 | 1.29 | 0.0246 | 186 | 325 | 17847 | 0 | 178 | 16246 | 53.7 | 1.31 | ASOF join, aggregate, sort: 1 x 2.2 s, at most 2.2 |
| `symbol_trades_with_quotes` at `ee8a928` | sorted-pyarrow | 0.662 | 0.480 | 0.000049 | 0.0613 | 0.446 | 44 | 0 | 1 | 3.77 | 0 | - | scan, ASOF join, sort: 1 x 0.2 s, at most 0.2 |
| `symbol_bars` at `ee8a928` | sorted-pyarrow | 0.465 | 0.480 | 0.000032 | 0.0435 | 0.213 | 18 | 0 | 1 | 1.26 | 0 | - | scan, aggregate, sort: 1 x 0.1 s, at most 0.1 |
| `effective_spread` | sorted | 4.12 | 1.16 | 0.0186 | 134 | 260 | 14550 | 0 | 186 | 14285 | 5.21 | 1.58 | scan, ASOF join, aggregate: 186 x 1.2 s, at most 2.1 |
| `markout_curve` | sorted | 5.33 | 1.29 | 0.0327 | 192 | 418 | 22574 | 0 | 278 | 18898 | 55.5 | 1.70 | scan, ASOF join, aggregate: 278 x 1.2 s, at most 3.0 |
| `symbol_trades_with_quotes` | sorted-pyarrow | 0.596 | 0.480 | 0.000041 | 0.0495 | 0.290 | 34 | 0 | 1 | 3.74 | 0 | - | scan, ASOF join, sort: 1 x 0.1 s, at most 0.1 |
| `symbol_bars` | sorted-pyarrow | 0.515 | 0.480 | 0.000033 | 0.0213 | 0.184 | 23 | 0 | 1 | 1.26 | 0 | - | scan, aggregate, sort: 1 x 0.1 s, at most 0.1 |

### `single-partition`, alone

| Query | Layout | Seconds | Roofline | Dollars | CPU s | Billed s | Requests | Throttled | Workers | MB scanned | MB exchanged | Tail | Longest stage |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| `effective_spread` | sorted | 8.87 | 1.16 | 0.0436 | 182 | 629 | 25706 | 0 | 186 | 14205 | 5.22 | 2.31 | scan, ASOF join, aggregate: 186 x 2.2 s, at most 3.8 |
| `effective_spread` | sorted-pyarrow | 6.54 | 3.11 | 0.0442 | 185 | 679 | 29705 | 0 | 228 | 48917 | 5.22 | 1.58 | scan, ASOF join, aggregate: 228 x 2.6 s, at most 3.7 |
| `markout_curve` | sorted | 4.13 | 1.29 | 0.0304 | 192 | 440 | 21075 | 0 | 278 | 18850 | 55.3 | 1.44 | scan, ASOF join, aggregate: 278 x 1.3 s, at most 2.4 |

### `single-partition`, three at a time

| Query | Layout | Seconds | Roofline | Dollars | CPU s | Billed s | Requests | Throttled | Workers | MB scanned | MB exchanged | Tail | Longest stage |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| `quote_bursts` | arrival-pyarrow | 20.1 | 2.53 | 0.269 | 484 | 6361 | 53494 | 18019 | 787 | 67957 | 0.248 | 2.13 | scan, aggregate, sort: 787 x 7.6 s, at most 18.7 |
| `distinct_messages` | sorted-pyarrow | 27.9 | 4.15 | 0.526 | 1287 | 8933 | 513298 | 4002 | 577 | 50966 | 21169 | 1.46 | scan, aggregate: 577 x 10.2 s, at most 15.4 |

The third, `bid_value_distribution` on `arrival-pyarrow`, took 31 s for $0.38. Its result was not kept, so it is unchecked.

## The summary, at 0c74dba

Commit `0c74dba`, which predates task division and waves, on 240 worker machines of two cores, three index machines and a client. Their network uses their cores, and their speed varies by up to a factor of two.
The data has five days and 5.8 billion quotes, 2.9 billion of them on the last day. A [script](#method) ran the steps of this command:

```sh
python3 -m benchmarks cluster start load index limits benchmark large-scan analysts optimize collect --hosts ... \
    --real-size --seed 9 --held-out --layouts sorted-pyarrow arrival-pyarrow --runs 1
```

None of the 197 queries failed. 196 answers equal DuckDB's, and one was not checked. **Of the 64 open queries, 11 did not run on sorted files and 19 did not run in arrival order.**
Most of the others ran five at a time, which makes them slower than alone.

| Queries, as sorted and arrival order | Runs | In flight | p50 s | p95 s, target 6 and 15 | Total dollars | Billed over CPU time, target 2.5 |
|---|---|---|---|---|---|---|
| Held out, first run at real size | 6, 5 | 1 | 7.8, 9.5 | **18.0, 17.5** | 0.37, 0.37 | **5.1, 3.9** |
| The other held-out runs | 9, 10 | 3 | 9.9, 9.1 | **19.9, 25.5** | 0.84, 1.17 | **9.2, 7.2** |
| A seeded sample of the open queries | 43, 43 | 5 | 8.1, 10.0 | **21.7, 28.9** | 2.94, 4.14 | **8.9, 6.5** |

Below, `ee8a928` ran alternately on the same machines. A * marks its figure from an [earlier run](many-machine-figures.md#480-cores-and-1000-machines) on 480 cores, with other queries and files.
Times are in seconds.

| Measure | Measured | Target | At `ee8a928` | Roofline |
|---|---|---|---|---|
| ASOF join of a day (`effective_spread`), `sorted`, 20 runs | p50 3.9, **p95 4.5** | 3 | 4.6, 3.6, 4.5 | 1.2 |
| The same on `sorted-pyarrow` | **5.6, 5.8, 5.0** | 3 | | 3.3 |
| Three markouts over 3.6 billion quotes (`markout_curve`), `sorted` | 4.2, 4.2, **5.3** | 5 | 10.6, 6.0, 5.9 | 1.3 |
| Look-up `symbol_trades_with_quotes`, `sorted-pyarrow` | 0.57, 0.67, 0.60 | no slower | 0.69, 0.55, 0.66 | 0.48 |
| Look-up `symbol_bars` | **0.55, 0.59, 0.52** | no slower | 0.46, 0.40, 0.47 | 0.48 |
| A scan of 236 GB, 490 MB per core | 16.7: **29 MB/s per core** | 53 MB/s | timeout of 30 s | 8.8 at the store's rate |
| Tail of 33 scans above 10 GB that ran alone: median, worst | **1.57, 2.8** | 1.2, 1.6 | 1.85, 5.6* | |
| Throttled requests of 44 queries that ran alone | 0 | 2% | 5% in that scan; up to 47%* | |
| Eight analysts, p95 of 40 queries on `sorted-pyarrow` | **17.2** | 15 | 55* | |
| `quotes_around_largest_trades` among them; 2.7 s in the open sample | **5.9** | 5 | 24 for a similar query* | |
| Planning, 158 dry runs beside other queries: median, worst | 0.22, **0.85**; six above the target | 0.5 | up to 10.5* | |
| The most expensive query | $0.53 | $1 | above $5* | |
| `table optimize` of a day's quotes, 64 GB | **48**, for $1.01 | 30 | no such command | |
| The look-up and the ASOF join on the optimized tables | 0.59; 3.9 | as on `sorted` | | |

The machines' cores limit large scans. Plain TCP moved 32 GB/s, or 67 MB/s per core, and the store 27 GB/s, both with the cores 84 to 93% busy. The disks read 606 GB/s.
Workers decode 210 MB per CPU second.

Under `single-partition`, just after the nodes restarted, the ASOF join took 8.9 s for $0.044 on `sorted` ($0.020 under `standard`), and 6.5 s for $0.044 on `sorted-pyarrow` ($0.037).
The markouts took 4.1 s for an unchanged $0.030. None was throttled. Three shuffles of a day's quotes at once took 20, 28 and 31 s.
