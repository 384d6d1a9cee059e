# Scans that waited for each other

## Problem

On 240 machines, `routing_against_listing_venue` took 12.4 s sorted and 21 s in arrival order, and `quote_activity_around_blocks` 28.5 s sorted.
On 48 machines with a fifth of the data, at 588448e6, the first query's two scans ended at 6.9 and 12.7 s in arrival order, where a query with one such scan takes 7.2 s.
A stage of one task cost 0.1 to 0.3 s there, and a wide scan 2 to 6 s. So a second wide scan matters ten times as much as a narrow stage.

To find kinds, 14 model-written queries with ASOF and band joins in several steps were planned at real size, and ranked by their longest chain of stages. The causes were:

1. ASOF joins shared a stage only if their left input was a bare table, their times were equal, and no filter might leave few left rows.
2. Joins that shared a stage still read their table once each.
3. Low estimates made a scan wait for an input that pruned nothing. For `size >= 50000` the estimate was 60 times too low. A sorted file's
   distinct count is that of one row group, so 100,000 trades seemed to have a fifth of the symbols.
4. `count(*) FILTER (q.ts < t.ts)` reads both inputs, so the band join listed its pairs. Those grow with the square of a symbol's rows.

## Changes

Two generated days of 29 million quotes and 2,600 symbols, the top one with 8%, in row groups of 32,768 rows. Each query reads one day. `coldq query --stats` on a `zero-latency` cloud of one node,
with `COLDQ_COST_MODEL='{"stage_latency_seconds": 0.0025, "worker_count": 40}'`. The start is 588448e6. Builds alternated three times on a machine with a load average of 35 to 70, so
elapsed times mean nothing, and CPU seconds are the range of the three runs. The answers equal the start's, also with forced division. Two intermediate builds separate the changes as far as the rows say.
**None of this has been timed on many machines by itself.**

| Change | Query, layout | Stages | MB scanned | CPU s |
|---|---|---|---|---|
| Each probe of an ASOF join has its own value of a further key | `routing_against_listing_venue`, sorted | 6 to 3 | 350 to 201 | 8.7-11.6 to 5.7-6.2 |
| | The same, arrival order | 6 to 3 | 772 to 448 | 17.5-24.2 to 11.4-12.3 |
| A filter such as `venue = 'XNAS'` becomes such a key | `trade_through_rate`, sorted | 4 to 3 | 461 to 165 | 5.8-7.5 to 4.7-6.6 |
| A chain may have any left input | The quotes before and after each trade, by sector, arrival order | 6 to 4 | 531 | 12.2-17.6 to 11.4-16.5 |
| Its joins share one scan | The same | 4 | 531 to 284 | 11.4-16.5 to 9.5-12.1 |
| | The last quote of the trade's venue and of any venue, sorted | 4 | 223 to 121 | 4.2-5.0 to 4.7-5.4 |
| Its joins may have different shifts | The quote at a trade, and the first trade a second later, sorted | 6 to 4 | 151 | 3.7-5.5 to 3.1-3.8 |
| It is planned unless a filter really is, and the two estimates below | The quotes around trades of 10,000 shares, sorted | 7 to 3 | 225 to 217 | 4.8-8.6 to 2.4-2.8 |
| Those estimates, and segments of bands | `quote_activity_around_blocks`, sorted | 8 to 4 | 164 to 168 | 4.3-5.8 to 2.3-2.5 |

At this size a band has a hundredth of its real matches, so the last row shows mostly the estimates. Without pairs, a cell's time no longer depends on the matches.
The plan snapshots and tests show the other changes, which were not timed:

| Change | Effect at real size |
|---|---|
| The maxima of row groups bound the rows above a limit from below | `run_up_before_blocks`, sorted: 3 stages instead of 7 |
| More than `sqrt(n)` of `n` keys that come from ticks count as most rows. A key has no more values than the join input that it comes from | `symbol IN` the symbols with 100 trades: 5 stages instead of 6 |
| A small input of one task computes its domain and splits itself | One stage less in `quotes_around_largest_trades` and `order_arrival_prices` |
| Few left rows search all right tables of a chain at once | The rounds of one join instead of those of all |
| Cells of a band join that lists pairs are weighted by those, up to twice as many | The volume around large trades: 101 cells instead of 69, with the added ones on frequent symbols |

## Options

**One scan for joins in opposite directions.** A direction for each probe would need a second matcher, tie order and set of boundary rows in every mode of the join. Buffering a cell's
8 million quotes would take about 500 MB. Instead, one pass finds the rows that any join needs, about a tenth, and the unchanged joins read those. That indexes the left rows twice,
which in sorted files costs about the decoding that it saves. It still halves the bytes, and those take more of a cluster's CPU time than the workers do.
If the indexes exceed a third of the memory, each join scans again.

**Conditions on both times.** A band for each call would not serve `GROUP BY q.ts < t.ts`. Repeating the left rows in the plan would pad a left join once for each copy. So the operator divides each band at
the compared times, and emits flags. A `CASE` on left conditions is computed for each of their values, and a branch's errors count only for the rows that take it.

**The estimate of a tail.** A power law through the median maximum gave the old estimate again, because generated sizes end at about 100,000. The spread of the maxima gives the density at the top. Assuming
no less below it, the estimate for 50,000 shares is 0.11% by calculation, and the truth 0.125%.

**Weighing the wait against the saving in seconds** was rejected on paper. In the cost model a scan's time grows with the fourth root of its work, so pruning would almost never pay, although it saves most of the dollars.

## What remains

- A window or an aggregate over the trades still runs before the scan of the quotes, which cost `lee_ready_imbalance` 1.3 s on 48 machines. Joining first would put a wide stage after the scan instead. To
  overlap both, the window would have to run in the join's cells, with both kinds of deferred rows resolved together.
- A join with several horizons, or with a history, is in no chain.
- A band with segments has no summaries. If it spans many cells, it is distributed like its join.
- A filter on a small table's attribute may select the most frequent keys, and then its scan waits one stage for little.
- `--dry-run` counts a shared scan once for each join.
