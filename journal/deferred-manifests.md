# Pruning before the manifests are read

## Problem

On [a catalog of 14 TB](long-span-benchmark.md), planning took up to 1.3 s with 206,280 files and 4.7 s with a million. The two slowest queries planned all 540 days,
because a scan read its manifests before the planner had seen its joins. The profile had no dominant function: copies of splits, page faults and the compression of the
plan all grow with the number of splits. So the remedy had to be fewer splits.

Twenty-five further queries in the mix of long spans showed faults that the benchmark did not:

| Shape | Fault |
|---|---|
| Events joined on `date`, `symbol` and a band of `ts` | The filter took `date` as its key. Its bounds ascend, so it looked like the sort key, and nothing was pruned |
| The same, followed by an ASOF join | The first join's estimate was too large for a filter on the quotes |
| Markouts at literal events | Their microseconds are cast to nanoseconds, which hid the shift, so each horizon had its own rounds |
| `date > (SELECT min(date) ..)` | A strict comparison gave an inclusive bound, so two days were read instead of one |
| A list of tuples | It pruned by the product of its fields' values |

The footers of the mock bucket had each time's minimum and maximum exchanged, so the catalog had no time bounds, and they had no page index. Earlier plans on it
were therefore wrong: the ASOF join of a month was estimated to exchange 199 GB, and exchanges 2 GB with the corrected footers.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Add `IN` lists to the logical plan | 3,000 events have every day and most symbols, so only pairs prune. And the bounds of `max(date)` need a scan |
| A filter on pairs that workers evaluate | A new expression to serialize, and a cost for each row that the join pays again |
| Workers read the manifests | Cells need the bounds of files, so it is a second planner. It is the only way below the download time |
| **A scan starts with one split for each manifest** | The version record has their bounds, so every existing rule on splits works without a request |

## Design

1. Joins restrict their scans by the bounds of the other input. Those now pass through aggregates, `WITH` tables and variables. The extreme of a scan lies in the splits that
   a top-1 would read. A function of a date is evaluated for each possible day and for NULL, so it need not be monotonic.
2. If the other input has its keys from a `VALUES` list, the scan keeps that list, and drops each manifest, file or row group that matches none of its rows. Only whole
   splits are dropped, so it applies only if no aggregate, window or join is in between: a partial group could make an expression fail.
3. The remaining manifests are read, and decoded on up to eight threads. A later filter is evaluated alone, not with all earlier ones again.
4. From 33 terms on, a chain of `OR` or a list of tuples becomes a semi join with a `VALUES` list.
5. If the other input is a large join, the small table from which it has its keys is read again for the filter's domain.
6. An ASOF join with a date key reads one short window, and then the rest of the day, instead of all earlier days.

## Wrong guesses

- I merged row groups into runs only if over 40,000 survived, instead of counting those of the surviving manifests. Four plans grew by 25 to 33% in width, so it was reverted.
- After literal rows have pruned, every remaining split has a match, so the run-time filter looks useless, although it still skips most pages. Its estimate is now scaled by
  the fraction that the literals left.
- Bounds first passed through every branch of a `CASE`. Thirty nested ones then took exponential time, which a test of linear growth showed.
- Two apparent wrong answers were DuckDB's. On Parquet bounds without NaN, it takes `NOT isnan(price)` and `price <> 'NaN'` as true for every row.

## Planning

`coldq query --dry-run` on the 206,280 files of `python -m benchmarks plan-archive`, release builds of b4c10a7d and b2219a1a, `standard`, one store node, alternately, three runs each.
**The 32 cores had a load of 100 to 350, so the elapsed times are several times those of an idle machine.** Compare the CPU time. The changes were not timed one by one;
the last column names the one that applies.

| Query | Median, worst s: before | After | CPU s: before | After | Planned GB: before | After | Step |
|---|---|---|---|---|---|---|---|
| `latest_month_depth` | 2.57, 11.2 | 0.60, 0.67 | 0.78 | 0.11 | 1,190 | 49 | 1 |
| `date = (SELECT max(date) ..)` | 5.24, 8.97 | 0.36, 0.44 | 1.27 | 0.06 | 1,535 | 2.8 | 1 |
| A variable from a subquery | 4.83, 6.96 | 0.53, 0.63 | 0.85 | 0.08 | 1,535 | 8.5 | 1 |
| `quotes_at_events` | 9.16, 9.94 | 1.45, 1.80 | 1.44 | 0.49 | 6,178 | 102 | 2 |
| 3,000 tuples of symbol and day | 3.06, 3.64 | 2.15, 2.22 | 0.71 | 0.55 | 502 | 25 | 4, 2 |
| One day's ASOF join without a date key | 15.2, 23.6 | 3.45, 4.06 | 2.50 | 1.07 | 11 | 11 | 3; the history's key ranges come from 8,192 splits |
| `monthly_order_imbalance` | 2.65, 2.97 | 1.71, 1.75 | 0.65 | 0.54 | 260 | 260 | 3 |
| `universe_effective_spread` | 3.00, 3.17 | 1.22, 1.51 | 0.52 | 0.44 | 223 | 223 | 3 |
| `universe_realized_variance` | 1.70, 2.02 | 1.32, 1.48 | 0.42 | 0.34 | 171 | 171 | 3 |
| `yearly_spread_profile` | 0.79, 2.12 | 0.78, 0.80 | 0.24 | 0.28 | 24 | 24 | |

The other six queries of the benchmark take 0.06 to 0.16 CPU seconds, as before.

At a quieter moment, with a load average still near 150, the medians of three runs met **the target of 0.5 s for 9 of 12 queries** (e8b683ce). The misses were `monthly_order_imbalance` (0.58 s),
`quotes_at_events` (0.56) and `universe_effective_spread` (0.51). With 1,041,120 files (`plan-archive --rows-per-file 1580000`, b2219a1a), **7 of 12** met it. Those three took 1.04, 0.87 and 0.58 s,
`yearly_spread_profile` 0.58 and `quarterly_quote_to_trade_ratio` 0.56. The earlier build was not run again on that catalog.

The roofline is modelled. The start, the version record and one round of manifests take about 0.16 s, which is what the smallest query took on a quieter machine. A round of
hundreds of requests lasts as long as its slowest, 0.1 to 0.17 s. A file list has about 25 bytes for each file, mostly its ETag, so a million files take 0.5 s on the client's link.
A query that needs every manifest of such a table cannot meet the target unless workers read the manifests.

## Reading

60 sorted days of 3 million quotes over 300 symbols, 200 events, the same builds, `fault-free`, `COLDQ_COST_MODEL='{"stage_latency_seconds": 0.02}'`. One run each, with equal row counts;
`tests/joins/test_planned_pruning.py` compares these shapes with DuckDB on other data. Requests include polls. Two pages for each event would be about 8 million rows.

| Shape | MB: before | After | Million rows: before | After | GETs: before | After | Worker CPU s: before | After |
|---|---|---|---|---|---|---|---|---|
| Band join with a date key | 713 | 27 | 154 | 5.7 | 7,328 | 2,336 | 9.9 | 1.6 |
| ASOF join with a date key | 84 | 42 | 18 | 9.0 | 4,112 | 2,747 | 1.9 | 1.3 |
| Two markouts | 109 | 42 | 23 | 9.0 | 6,024 | 2,641 | 3.2 | 1.5 |
| Events, trades, then quotes | 889 | 282 | 194 | 57 | 9,554 | 5,526 | 17.3 | 7.6 |
| Events joined to an ASOF join | 879 | 106 | 192 | 18 | 11,781 | **22,667** | 19.5 | 19.7 |
| Join on symbol and day | 113 | 29 | 137 | 35 | 3,474 | 1,433 | 4.3 | 1.5 |
| Tuples of symbol and day | 211 | 59 | 102 | 35 | 3,959 | 2,976 | 6.7 | 2.7 |
| The same as a chain of `OR` | 11 | **59** | 6.2 | 35 | 1,459 | 2,474 | 4.7 | 2.5 |
| A chain of symbols and periods | 35 | 32 | 5.9 | 5.7 | 1,922 | 2,437 | 5.9 | 1.7 |

`computed_bound` of the slow shapes, on two days of 300 million quotes, now reads 1.33 GB instead of 2.64.

## What remains

- Literal rows prune whole row groups. A scan that is too small for a run-time filter then reads more than a chain of `OR` did, which pruned pages.
- Below an aggregate or another join, literal rows prune only at run time, so all files of their period are planned.
- An ASOF join without a date key plans every earlier file, although it seldom reads one.
- If the right input of an ASOF join is pruned and its smaller left input is not, the unmatched left rows are exchanged: 110 MB in the row with 22,667 GETs, by the likely reading of its stages.
- The cells of a pruned scan keep their tasks, so many tasks have little to read.
- Building cells takes up to 40% of the planner's CPU time, also where they are then rejected.
- `PIVOT` has up to 4,000 columns. With 10,000 the binder took 8 CPU seconds, in a linear search for each aggregate, and then reached the limit of a select list.
- A partition filter does not narrow a URL pattern, whose schema is the union of all its footers.
