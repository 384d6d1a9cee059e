# More operators inside cells

At `ee8a928`, a window or an ASOF join ran in cells only directly above a scan. One aggregate, window or lookup join in between
made it exchange every row. A split backup divided an ASOF cell's inputs independently, so most left rows lost their matches
and were deferred.

Comparisons below are worker CPU seconds of `coldq query --workers 4 --stats` under `zero-latency`, on one day of 20 million
quotes and 1 million trades in row groups of 65,536. Each range is three alternating runs, on 32 cores at a load of 60 to 150.
The second build also has other changes of that day.

## Nodes between the scan and the cell

A node whose output for some key values depends only on input rows with those values commutes with a cell's filter. The planner
follows the cell's key and time down through such aggregates, windows and joins with tables of at most 1 MB, and filters the
scan. This needs no new operator, and no exchange of boundaries for the inner nodes. A time such as `date_trunc('second', ts)`
has bounds too, so a bucket's rows are in one cell, and the aggregate finishes there.

| Query | Layout | CPU s: `ee8a928` | After | MB exchanged: `ee8a928` | After |
|---|---|---|---|---|---|
| ASOF join to quotes grouped by symbol and time | Sorted | 5.6 to 6.7 | 5.0 to 5.5 | 139 | 0.1 |
| | Arrival | 6.3 to 6.8 | 5.5 to 6.1 | 170 | 0.3 |
| `lag` above a join with `symbols` | Sorted | 1.7 to 1.8 | 1.6 to 1.7 | 77 | 0.2 |
| | Arrival | 3.4 | 3.2 to 3.4 | 123 | 0.8 |
| `lag` ordered by the second | Sorted | 1.9 to 3.5 | 1.7 to 2.4 | 19 | 0.2 |
| | Arrival | 3.3 to 4.0 | 3.8 to 4.5 | 77 | 0.7 |
| Counts by symbol and minute | Arrival | 1.7 to 1.9 | 1.4 | 11 | 0.0 |

At this size the gain is in bytes, and hardly in CPU time. For 2.9 billion quotes, the planner's *estimates* of the exchange
fell from 93 GB to none for `flickering_bids`, and in arrival order from 32 to 0.2 GB for `realized_volatility` and from 12 to
0.2 GB for `quote_to_trade_ratio`.

## Splitting a cell

The planner divides each cell into 8 subcells, and a piece of a split backup gets consecutive ones. Those form a cell, so the
same plan is right for them. In the planner's test, an ASOF self-join of 100,000 rows in 3 cells of 8 pieces exchanges 868 rows
on sorted files and 2,580 in arrival order.

## Windows

| Query | CPU s: `ee8a928` | After |
|---|---|---|
| `median` over 10,000 preceding rows, 200,000 rows | 25.5 to 28.3 | 0.26 to 0.28 |
| `median` over 100 preceding trades of each symbol | 1.6 to 1.9 | 0.68 to 0.76 |
| `QUALIFY bid = max(bid) OVER (PARTITION BY symbol)` above a join, sorted | 21.9 to 22.5 | 2.8 to 3.1 |
| The same in arrival order | 26.9 to 27.6 | 4.8 to 5.4 |

A sliding quantile ranks its values once, and keeps the frame as a set of ranks. The `QUALIFY` filter is treated as a rank limit
of 1, so each task drops the rows below its own extreme.

Directly above a scan, the rank limit replaces two scans with summaries, and that is a trade. On 4 workers it takes more CPU time:
2.4 to 2.7 s against 1.7 to 1.8 s on sorted files, where 2% of the rows tie at the maximum, and about the same without ties. It
stays because it needs fewer stages and requests. With a final `ORDER BY`, at the default width under `standard`, in one build:

| Plan, with 2% ties | Sorted: seconds | Dollars | Arrival: seconds | Dollars |
|---|---|---|---|---|
| Rank limit | 1.2 to 1.5 | 0.0009 to 0.0011 | 2.1 to 4.9 | 0.0013 to 0.0025 |
| Summaries, selected by writing `>=` | 1.9 to 2.1 | 0.0032 | 2.9 to 3.1 | 0.0040 to 0.0044 |

## At real size

One run each on 2.9 billion quotes in the layout `arrival-pyarrow`, on 47 machines of 2 cores under `standard`. A 48th machine had
been lost. All answers equal DuckDB's. Only `effective_spread` has a run at `ee8a928`, which timed out after 30 s and 1,119 CPU
seconds. The exchanges are larger than the estimates above.

| Query | Seconds | CPU s | GB scanned | MB exchanged |
|---|---|---|---|---|
| `flickering_bids` | 23.1 | 451 | 39 | 0.03 |
| `realized_volatility` | 16.5 | 404 | 42 | 498 |
| `quote_to_trade_ratio` | 13.8 | 277 | 35 | 117 |
| `effective_spread` | 27.5 | 675 | 53 | 110 |
| `crossed_markets` | 5.5 | 128 | 11 | 0.02 |
| `trades_at_daily_high` | 9.2 | 69 | 4.2 | 1,209 |

## Left

[Windows and markouts at real size](cells-at-real-size.md) has the later work on `trades_at_daily_high` and `markouts`.

- A cell reads at least one row group of every venue, also of a venue whose row group spans many cells.
- A window exchanges all rows if the table may have a null time.
- A cell whose window needs summaries, such as a running sum, cannot be split.
- A table with too many row groups has whole files as splits. Files of consecutive periods are assumed to be pruned by their
  row groups in the worker. No run at that size has checked the assumption.
