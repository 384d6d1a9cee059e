# Stages in sequence

## Problem

In [the run on 974 cores](whole-archive.md), 14 five-day queries had a median of 4.7 s on sorted files and 7.9 s in arrival order, with up to 23 stages. Their timelines divide the
critical paths as follows. Each stage is charged the time by which it ends after all earlier ones. Commit e5c894c6, `standard`, one run each.

| Part | Sum over 14: sorted, arrival order | Median query |
|---|---|---|
| Until the first scan's median task starts | 16.1, 11.6 s | 0.84, 0.91 s |
| From then until 90% of its tasks have ended | 19.3, 27.9 s | 1.00, 1.81 s |
| Its last tenth | 27.1, 19.8 s | 0.76, 1.36 s |
| Later scans | 19.3, 24.2 s | 0 |
| Other stages of over 32 tasks | 6.6, 19.0 s | 0 |
| Narrower stages | 13.4, 15.6 s | 0.57, 0.95 s |

One slow window accounts for 18 s of the sorted tail. The planner can remove only the last three rows. **Every wide stage has its own tail of 0.7 to 2 s,** since one worker in a hundred is ten times slower.
The cost model charges 0.25 s for it. Later scans and wide exchanges therefore set the slowest queries, and narrow stages, at 0.1 to 0.2 s each, a sixth of the median one.

To find kinds instead of examples, 30 further model-written queries of the same style were planned beside those 14.

## Changes

Each row is one change, but its last column has all of them: the aggregate or the sort saves one or two of the stages in the first four rows. Files are sorted unless a row says otherwise. Stages are counted by `coldq query EXPLAIN` on 600 million quotes, with `stage_latency_seconds` and `task_size_factor` at a tenth of their defaults, which gives about the real widths.

| Change | Example | Stages before | After |
|---|---|---|---|
| ASOF joins at one key and time run in the same cells, and one stage resolves them all | The quotes before and after each trade | 6, two of them wide | 3, one wide |
| ASOF joins of few left rows share one scan, even at unrelated times | `mid_price_after_halt_quotes`, arrival order | 10, with three scans | 6, with two |
| A window's small inputs and totals are broadcast first, and its cells scan in place | A lag of each trade's z-score | 10, with a range exchange of all rows | 5, with none |
| An aggregate bounds the rows of a key, so a window above it needs no sampled cells | `volume_profile_value_area` | 13, seven of them with over 100 tasks | 3 |
| So do top rows | The first quote of each venue, sorted | 9 | 3 |
| An aggregate's exchange uses its parent's keys, if no value has over 1% of the groups | `venue_concentration` | 4 | 3 |
| The stage that resolves deferred rows also finishes an aggregate by its keys | `effective_spread` | 4 | 3 |
| Up to 500,000 estimated groups are sorted in one task, however wide the aggregate | `spread_by_time_since_trade`, arrival order | 5 | 4 |
| Readers of a `WITH` table get our estimates instead of DataFusion's | Each hour's share of its day | 10, with up to 1,635 tasks | 8, with at most 11 after the scan |
| Brackets of quantiles count as eight stage latencies, not four; they took 1.5 and 2.3 s | Quantiles of the time between trades | 7 | 4 |

The same store, sorted, `fault-free`, `coldq query --stats` with `stage_latency_seconds` of 0.06: 1bd77706 against these changes, with equal answers. These are single runs on 20 cores with
a load average above 300, so elapsed times mean nothing, and CPU time and requests include backups and polls. The new build also has other changes.

| Query | CPU s | MB scanned | MB exchanged | Requests |
|---|---|---|---|---|
| `mid_price_after_halt_quotes` | 77 to 40 | 4,172 to 2,646 | 3.8 to 4.8 | 60,204 to 26,658 |
| `trade_through_rate` | 116 to 83 | 4,375 to 4,476 | 319 to 2.3 | 85,143 to 71,402 |
| `volume_profile_value_area` | 9.1 to 4.7 | 75 | 24.4 to 4.4 | 14,687 to 5,231 |
| `venue_concentration` | 1.5 to 1.4 | 39 | 1.8 to 0.7 | 2,029 to 2,169 |

## The chain of ASOF joins

The obstacle was that rows which the first join defers have not been looked up in the second join's cell.

| Option | Assessment |
|---|---|
| A key for each probe, as for one venue each | One scan, but only for one table, direction and set of keys. Not built |
| Independent joins, combined by a row number | Exchanges all left rows |
| **Earlier joins pass on unmatched rows, and the last defers them** | Built. One field in the operator. A table that several joins use is still read once for each |

## What failed

- **Fusing stages added stages.** The fused aggregate inherited a width above 16, so the final sort got two stages for ranges. Few estimated groups now overrule the width. The earlier rule protected little: a low estimate also gives a low width.
- **Distinct counts for `WITH` tables raise one estimate far too much.** The self-join of `correlated_pairs` is now planned with 177 to 694 tasks, where it had 5 to 20. The high estimate was suspected, but the
  expected one gives the same plan. The stages are elastic, so the change was kept.
- **Distinct counts alone did not bound prices per symbol,** because the catalog has none for that column. A function of decimals is assumed to have 100,000 values for each key.
- **More tasks do not shorten these scans.** Idle cores suggested it. `coldq-simulation measure-scenarios --runs 8` with `model_aggregate` on 240 machines gave these **simulated** medians, so the widths are unchanged:

| Scan | 0.7 times the default width | Default | 1.5 times | 2 | 3 |
|---|---|---|---|---|---|
| 0.4 GB, 5 CPU s, 26 tasks | 1.01 s | 0.97 | 1.14 | 1.05 | 1.23 |
| 1 GB, 26 CPU s, 57 tasks | 1.86 | 1.53 | 1.51 | 1.56 | 1.51 |
| 12 GB, 140 CPU s, 200 tasks | 3.04, $0.015 | 2.99, $0.018 | 2.61, $0.020 | 3.06, $0.025 | 4.21, $0.031 |

## What remains

- A running window scans twice, and a window above a window or an ASOF join commits its input in place. Each costs one more wide stage.
- A table that is joined to its own aggregate is scanned twice in sequence.
- `condition = 'R'` is estimated like any value of its column, though it keeps most rows.
