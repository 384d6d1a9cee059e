# Where five-day queries lose time in the runtime

**Problem.** In the [run on 487 machines](whole-archive.md), 14 queries over five days had medians of 4.7 s on sorted files and 7.9 s in arrival order. The targets are 2.0 and 3.0 s.
The gains below are simulated, and **[the run on 240 machines](main-number.md#against-5787e7ef) did not confirm them,** apart from the launch order's.

## What the timelines show

These are sums over the timelines of e5c894c6, `standard`, without the sorted `largest_one_second_drop`. A stage's tail lasts from its 90th percentile to its last task.
Each interval of it is charged to the task that ended it, in stages of at least 20 tasks.

| Seconds | Sorted, 13 queries | Arrival order, 14 queries |
|---|---|---|
| All time | 71.1 | 118.3 |
| Tails | 22.2 | 40.2 |
| A replacement, a steal or pieces | 8.5 | 17.0 |
| A task that waited for a core for over 0.7 of its CPU time | 5.4 | 12.0 |
| A task with over 1.7 times the median CPU time | 3.4 | 3.7 |
| A task that started over 0.4 s after the median | 1.7 | 4.4 |
| Other tasks | 3.1 | 3.1 |
| From a stage's last output until its consumers knew it, at a median of 0.11 s | 7.9 | 11.3 |

A boundary needs one PUT and one GET, about 0.07 s, so polling leaves little to gain. A first stage's replacements started a median of 0.9 s after the median task.

1. **The roots with the most children started last.** After subtracting the 4 ms of each earlier call, the first sixth of the roots started at 0.5 to 0.96 s, and the last sixth mostly at 0.3 to 0.55 s.
   The client sent all calls at once. The launcher admits a call when its body has arrived, and a root with a subtree has a larger one. The simulation admitted calls in order.
2. **Waiting for a core is normal on an idle cluster.** The median worker waited for 0.1 to 1.1 times its CPU time, probably for the store node that served its reads.
   The policy took that for overload. It halved a cell's predicted time, and a read of over 0.4 s prevented division altogether. One query waited 2.8 s for such a cell, and invoked no helper.
   One waiting sibling also added 0.7 s to the detection of every pause.

## Changes

**Launch.** Each root with children gets 4 ms before the next call is sent. The childless roots follow at once, so a query of up to 93 workers is unchanged.
If calls arrive up to 30 ms late, 99% of 300 simulated workers run after 1.123 s, against 1.120 s in order. The old code was not run under that fault.

**Division and detection.** `coldq-simulation measure-scenarios tail-sorted tail-arrival tail-chain asof-48 --runs 20`, with checked answers, gave these mean seconds. The first three scenarios are new.
2% of their machines are 1.8 times slower. In one run of `tail-arrival`, tasks ended at 3.3, 4.0 and 6.6 s (median, 90%, last); in a real query at 3.4, 4.1 and 6.8 s. The intermediate builds were not committed.

| Change | `tail-sorted` | `tail-arrival` | `tail-chain` | `asof-48` | Helpers in `tail-arrival` |
|---|---|---|---|---|---|
| None | 2.96 | 6.90 | 7.75 | 6.40 | 28 |
| Waits are the worker's own once 75% of its peers have committed | 2.99 | 6.00 | 7.70 | 6.45 | 50 |
| Also the margin for contention only if half of the siblings wait | 2.99 | 5.90 | 7.62 | | 50 |
| **Also six pieces for each vacated worker instead of one, and checks twice as often** | 2.91 | 5.57 | 7.59 | 6.43 | 79 |
| Rejected: also a gain factor of 1 instead of 1.25, from 65% | 2.91 | 5.62 | 7.72 | 6.45 | 77 |
| Rejected: only the margin, and a heartbeat as soon as a worker's speed is known | 2.94 | 6.90 | 7.63 | 6.45 | 27 |

The worst stragglers divide first, when few peers have committed. So they got the fewest pieces, and those ended last. Dollars rose by up to 3%.
Tasks of a second gain nothing, since a helper needs 0.6 s to start and respond. **The tail of sorted queries therefore remains.**

Saturated clusters gain little and pay more. The permits still limit these helpers to W + 32. With `--shrink 8 --runs 4`:

| Scenario | Mean seconds before, after | Dollars |
|---|---|---|
| `scan-984` | 28.9, 29.2 | 0.215, 0.230 |
| `asof-984` | 21.9, 22.0 | 0.143, 0.151 |
| `e-two-levels` | 26.1, 24.7 | 0.178, 0.178 |
| `tail-scan` | 7.3, 6.8 | 0.016, 0.016 |

## Division for work on saturated machines

On 12 real machines of two cores, `realized_spread_by_size` in arrival order took 4.8 s with 43 invocations at 5787e7ef. At 142c2ef1, before the changes above, it took 5.8 and 6.0 s with 66 and 84.
Its pieces started at 2.0 to 2.4 s, and its median task ended after 3.5 s. That points to the rule for more work than planned, although each task used 0.7 CPU seconds.
The inferred cause is the prefetch: a worker that waits for a core downloads much faster than it scans, and those bytes were extrapolated over its remaining time.
Only CPU time now counts for that rule in such a worker. The simulated figures above precede this change.

## Mechanisms that stay

With `f-short-tasks --shrink 4 --runs 16`, the mean and the p95 are 2.24 and 3.19 s. Without steals of overdue tasks they are 2.41 and 4.18 s, and without the replacement of stragglers 2.76 and 3.74 s.
Division cannot replace either for tasks that are shorter than a helper's start.

## Tests that depend on the random draws

`worker_at_half_speed_gives_its_remaining_rows_to_helpers` passed 59 of 60 seeds, with the earlier interval between checks. In the other there was no backup, and the query took 9.4 s.

The three tests of slow exchange tasks still depend on the draws. With that earlier interval, one consumer of seed 1 ended 5.5 s late, where 5 s are allowed. I guessed two slow helpers in a row, and called a third
sooner. That changed nothing, and was dropped. The likely cause is that the stage has eight tasks, of which one is large and two were slow. A slow link also looks like a congested store, so such a worker
waits until 75% of its peers have committed, and only 71% could. A threshold of two thirds was not tried on these tests.

## Forty analysts

`forty_analysts.py --concurrency 24 --heavy-analysts 0 4 40`, a release build with these changes, `standard`, on 12 cores beside 20 busy ones, one run, with checked answers:

| Heavy analysts | Look-ups: p50, p95 in seconds | Heavy answers a minute | Timeouts |
|---|---|---|---|
| 0 | 0.49, 0.62 | | 0 |
| 4 | 0.77, **1.57**; target 2 | 40.2 | 0 |
| 40 | 31.5, 47.4 | 33.3, or **0.83** of the rate with four; target 0.9 | 9 of 42 |

At 40 a minute, the 42 queries need more than their 60 s. A query's tasks take 7 s, but it holds slots for about 25 s, also with only two invocations.
A parent looks for a task's commit, lists its worker's heartbeats, computes it and commits it in sequence. Overlapping those steps was not built.
