# The checks after the bug round's last fixes

All but the baseline's timing ran at e368daee. [Some were repeated](#repeated-after-the-later-fixes) after later fixes.

## Promises

- `python -m checks.promises --seed 41 --queries 600 --analysts 8 --partitions --profiles standard reused chaos` passed: 672 queries under each profile, without a failure or a violation.
- A model that wrote none of the code listed the promises again, and checked its own record of twelve runs under `standard`, `chaos`, `throttled` and `reused`, with faults of nodes, workers, clients and requests.
  Of 7,300 commands, 2,083 answers equalled a replay in DuckDB, and none of 1,544 confirmed writes was lost. Its checker rejected four planted errors.
  Two statements with timeouts of 1 s took 2.6 s once, while no other client made progress. That did not repeat in 113 tries. At a load average of up to 287, 47 of 2,256 commands timed out.
  That record did not check costs, the bounds on invocations, wrong clocks, or the times of cancellation and cleanup.
- Of the 122 scripts of the bugs found at 75d8752, 116 pass. Four run the [earlier backup commands](bugs/documented-backup-fails-beside-writes.md). K1 is open, and so is [LIM15](bugs/throttled-scans-keep-small-requests.md).

## Repeated after the later fixes

| Check | Build | Result |
|---|---|---|
| `checks.promises` as above, beside a build and the bugs' scripts, at load averages of up to about 500 on 32 cores | 7272bf02 | **Failed.** No wrong answer, but 10 of 2,016 queries failed, with 9 violations: 3 of deadlines, 4 unknown outcomes outside a failover, 1 of the cost limit and 1 of the success rate |
| The same without that load | 388fd7be | Passed: 2,016 queries, no failure and no violation |
| An independent record under the four profiles, with node failures | 15c43126 | No violation in 893 checked answers and 333 confirmed writes |
| `checks.deliveries --sequences 1000 --steps 6`; `checks.tables --sequences 200` | 7272bf02 | Passed |
| The 122 scripts, under that load | 7272bf02 | 115 pass. The same six fail, and the control of `launcher_leaves_next_phase_under_throttling.py` timed out |

Starved stand-ins are the likely cause of the first row's failures, but they were not traced one by one.

Two checkers failed with more steps, and both were wrong. In seed 30 of `checks.deliveries`, the operator deleted a day and accepted none of its files, because the corrected one had no valid row. It now accepts the others, as the manual says.
[The model of tables](bugs/one-refusal-hid-another.md) forgot a promoted bitmap.

In one run of the tests on a shared machine, an index node and a launcher of `test_join_without_a_key_leaves_the_disk_to_a_later_sort` got SIGKILL at the same moment.
The kernel logged no lack of memory, and no code that signals a stale process ID was found in the launcher or the harness. The sender is unknown.

## What the fixes cost

32 cores, 16 for each layout, `python -m benchmarks run --profile standard --seed 6113 --runs 1`, in alternating rounds. Every answer equalled DuckDB's. [Many machines](limits-on-240-machines.md#did-the-fixes-cost-speed) have their own figures.

**75d8752 and e368daee,** 42 queries on the pyarrow layouts with `--real-size 0.015`. The queries' ranges overlap, so the ratios below 1 show no gain.

| Measure | 75d8752 | e368daee | Ratio of the medians |
|---|---|---|---|
| Arrival order: seconds, geometric mean | 1.50, 1.57, 1.46, 1.42 | 1.56, 1.38, 1.45, 1.35 | 0.96 |
| CPU s | 366, 386, 320, 308 | 396, 279, 327, 279 | 0.88 |
| Dollars | 0.100, 0.104, 0.096, 0.094 | 0.105, 0.095, 0.100, 0.093 | 1.00 |
| Sorted: seconds, geometric mean | 1.22, 1.25, 1.16, 1.16 | 1.27, 1.08, 1.17, 1.09 | 0.95 |
| CPU s | 253, 271, 223, 221 | 275, 195, 231, 202 | 0.91 |
| Dollars | 0.075, 0.076, 0.072, 0.072 | 0.079, 0.070, 0.075, 0.072 | 1.00 |
| A single-row `INSERT`, mean seconds | 0.77, 0.75, 0.76, 0.75 | 0.87, 0.85, 0.86, 0.84 | **1.13** |

Look-ups in arrival order cost **8%** more dollars, with disjoint ranges. An earlier comparison, with f6819978, was discarded, because other programs on its host disturbed three of its six runs.

**The baseline 0ea94ec and 545bd0e1,** 32 queries on the generator's layouts with `--cores 4`:

| Measure | 0ea94ec | 545bd0e1 | Ratio of the medians |
|---|---|---|---|
| Arrival order: seconds, geometric mean | 2.33, 2.07, 2.06 | 1.44, 1.40, 1.42 | 0.68 |
| CPU s | 245, 196, 193 | 107, 100, 104 | 0.53 |
| Sorted: seconds, geometric mean | 1.84, 1.66, 1.73 | 1.18, 1.12, 1.16 | 0.67 |
| CPU s | 184, 159, 154 | 75, 70, 72 | 0.45 |

`block_trades` in arrival order took **1.87** times as long as in the baseline, and `symbol_trades` 1.19 times. The second was not examined.
On four days of 19 million quotes, the planner expects 116 MB to pass `size >= 10000` in `block_trades`, and 0.3 MB do. So it samples the sort keys in a second scan, and runs three stages.
That was left, because changed estimates [caused quadratic plans](bugs/estimates-chose-quadratic-joins.md) before, and an underestimated sort must run again.

## What the round showed

In the last part, the testers of the fixes found regressions in each area: types, joins, clocks, the index and restores.
Many came from a new guess, such as an estimate of pairs, a third clock, or a count of conversions. Deleting the guess was the repair that held. The later fixes showed the same: each of six testers of them found at least one regression. The last change of Ibis's check for nanoseconds met no tester.
