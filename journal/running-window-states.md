# Running window states, and frames longer than a cell

Figures are `usage.cpu_seconds` of `coldq query --workers 12 --stats FILE` under `zero-latency`, as sorted files / arrival order, on
`coldq generate --days 2 --quotes-per-day 15000000 --symbols 500 --top-symbol-percent 8 --rows-per-row-group 122880`. Before is 5787e7ef, and after is
the commit that adds this note. They are single runs, not alternated, on a shared machine of 32 cores, where equal runs differ by up to 20%.
Each new answer equalled the old one, where there was one; `tests/windows/test_running_windows.py` checks smaller ones against DuckDB, pandas and a model.

## Running functions

The effective spread against the best of eight venues cost 26 times the plain ASOF join. The first pass sorted 16 computed columns. The second joined
16 summaries to each row and evaluated 16 `CASE` expressions, and `greatest` had no kernel for NULLs.

| Option | Verdict |
|---|---|
| Rewrite `greatest(last_value(CASE ..), ..)` to one function | Not built: it serves one spelling |
| One pass, which defers the rows before every venue has quoted | Not built: the venues are unknown, and a silent one defers all rows |
| Kernels that start from a state and return one | Chosen. The same state passes from batch to batch and from cell to cell, so no partition is copied or held |

If all functions select rows in one order, the first pass drops superseded rows as it scans, and sorts almost nothing. The last rows of a batch wait
for their last peer in a buffer that spills. The changes were measured only together.

| Query | Before | After |
|---|---|---|
| Plain effective spread | 1.7 / 3.2 | 1.8 / 3.9 |
| With 16 `last_value(CASE .. IGNORE NULLS)` | 43 / 54 | 8.8 / 13.4 |
| With 16 `last(..) FILTER` | timeout | 8.6 / 12.4 |
| With 16 `arg_max(.., ts) FILTER` | timeout | 10.5 / 13.9 |
| With `max_of_latest` and `min_of_latest` | | 8.5 / 12.3 |
| Running sum | 2.7 / 4.4 | 2.0 / 3.4 |
| `rank` | 1.9 / 3.3 | 1.5 / 3.0 |
| Running `stddev`, before in one task for each key | 3.4 / 7.0 | 4.1 / 6.6 |
| `ewm_mean` by rows; by time | | 4.6 / 8.0; 5.5 / 9.3 |
| Median of 30 neighbors with `EXCLUDE`, 1.5 million trades | 7.8 / 9.8 | 1.0 / 1.3 |
| Median of 100 trades: a sorted array instead of ranking all rows, which gained nothing measurable | 0.9 / 1.0 to 1.2 | 0.9 / 1.0 |

The first version listed a state's own rows before those of its seed, so `arg_max_of_latest` broke a tie wrongly after two batches. The model test found it.
It also counted a `dense_rank` group twice if a batch ended inside it, which only the unit tests with batches of 16 rows showed.

`max_of_latest` misses its target of 3 times the plain join: it takes 4.7 / 3.2. The guess that its tournament tree would take 5 ns a row was wrong;
it is 13% of the profile, about 17 ns. Nothing else exceeds 6%. Two scans and the join alone give a ratio of about 2. Not tried: skipping the first pass for keys
that no later cell has, and sharing key identifiers between calls. Nodes of 64 bits without a branch, added after the table, took 7.2 s instead of 7.7 to 8.5 s, a ratio of 4.3.

## Long `RANGE` frames

Once a frame is as long as a cell, nearly every row was deferred to one task for its key.

| Option | Verdict |
|---|---|
| Subtract prefix sums | Not built: a huge or infinite value outside the frame breaks the tolerance of float sums |
| A band aggregate of the table with itself | Not built: it exchanges up to four rows for each row |
| Read the cells at the frames' ends, and one row of aggregates for each cell in between | Chosen. It needs no new operator: a count becomes a sum |

The cells to read follow from the row groups' bounds, clipped to the cell. A cell's own bounds would not do: one that spans a weekend covers two whole days once shifted.
Moments, quantiles and long `ROWS` frames still defer their rows.

| Query, default options, single runs, answers not checked at this size | Cells sized by estimated work | At most 600,000 scanned rows in a cell |
|---|---|---|
| A one-day mean over one venue of a symbol with 48 million quotes | 8 tasks, 40 CPU s; the longest exceeded memory and took 17 s | 81 tasks, 12 CPU s, the longest 0.2 s |
| A five-day mean over 56.6 million quotes of one symbol in 60 days | | 95 tasks, 33 CPU s, 3.4 s elapsed under `zero-latency` |

That is 580 ns a row, five times a short frame: a task sorts and evaluates about three cells.

## A long frame of one symbol in one task

`long_span/trailing_vwap_deviation` took 31 s on real machines. One of nine cells had all rows, and used 23.6 CPU s. The stage decoded 8.2 million rows.
The first guess was a quadratic sum. It was wrong: the sliding accumulators take amortized constant time. There were two causes.

**A partition beyond the memory budget had no kernels.** DataFusion evaluated it row by row, through scalars and a 128-bit key. The cost was linear, but
rose 14 times a row at that limit. If all functions have kernels and bounded frames, the kernels now run on overlapping parts. Each part adds twice
the rows that it retains, if memory allows, so a row is evaluated about 1.5 times.

| Rows in the partition | Before | After |
|---|---|---|
| 6.2 million, within the budget | 1.7 | the same code |
| 10.9 million | 41.4 | 2.5, 2.4, 2.3 |

These are `usage.cpu_seconds` of `coldq query --workers 1` under `zero-latency`, with release builds on the shared machine. The query had a range of symbols and no
`PARTITION BY`, so the second change has no effect on it. The data was 63 synthetic days of a million trades. Before is one run of a build from shortly before 7d4bc1aa, and the runs
were not alternated. The answers are equal. Frames that nearly fill half the memory pool, functions without a kernel and rows with nested columns still take about 4 µs a row.
The first version included nested columns, and a frame of 130 MB of them then exceeded a worker of 256 MB (`test_nested_window_values.py`). Which allocation did that was not found.

**Cells were cut by a symbol that the filter had fixed.** The estimate for `symbol = 'X'` was so low that the aggregate above the window seemed to have small groups. It
put the window in ranges of symbols, which looked balanced because every row group spans many. `narrow_key_bounds` now makes the constant the key's
bounds, so those ranges are rejected and the window's cells are cut by time. `tests/windows/test_filtered_symbol_cells.py` had the same nine cells with one busy task.
The time that this change gains was not measured. Joins, `IN` lists and ranges of symbols still use the row groups' bounds. So do a window's own cells: narrowing
those too raised the estimated exchange of `top_symbol_order_imbalance` from 0.2 to 11 GB, probably because every estimated key then counts in every cell.

## Last measurement

At 3659f68b, on the first data and under a load of over 100, the plain join took 1.6 / 3.0 CPU s, the `CASE` form 8.7 / 12.2 and `max_of_latest` 7.3 / 11.6.
Those ratios are 5.4 / 4.1 against a target of 5, and 4.5 / 3.9 against a target of 3.
