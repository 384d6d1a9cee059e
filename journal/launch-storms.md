# Launch storms and the cost limit

## Problem

`reordered_quotes` was planned with 983 workers on 96 cores. It made 11,654 invocations, and cost $8 under a limit of $5
([real-size-benchmark.md](real-size-benchmark.md)). Every threshold was supposed to be relative to peers, and a budget limited replacements.

## Reproduction

Sharing cores is not enough: `measure aggregate --workers 983 --task-seconds 3 --machines 48` makes 1,186 invocations, because the simulated
store stays fast. `--congestion-ms` now delays a machine's requests by that much, on average, for each task that waits for one of its cores, up to the S3
client's timeout of 8 s. More workers then mean slower requests, which is the feedback that was missing.

One run each of 200 tasks of 3 s on 20 cores, under `standard`. The work alone takes 30 s. Each row includes those above it.

| Build | 150 ms: invocations | Most at once | Seconds | Cents | 400 ms: invocations | Most at once | Seconds | Cents |
|---|---|---|---|---|---|---|---|---|
| 3a963b2 | 993 | 536 | 85 | 103 | 885 | 362 | 70 | 61 |
| Permits; a silent peer has not ended | 486 | 396 | 70 | 66 | 498 | 266 | 58 | 38 |
| Stalls are relative | 231 | 220 | 48 | 26 | 347 | 226 | 57 | 30 |
| Twice the helper permits (final) | 244 | 220 | 46 | 26 | 389 | 223 | 68 | 31 |

## Causes

My first guess was the helpers, 16 for each split. In the simulation they were a seventh of the invocations, and replacements two thirds.

| Cause | Fix |
|---|---|
| **"Stalled" was absolute:** a request of 1 s and under 15% of a core. With ten workers per core that is everybody. It was the verdict in 1,199 of 1,239 tries to replace a worker | Time in the run queue counts as activity. The request must take ten times as long as the worker's own heartbeat. If more than a sixth of the siblings stall within 4 s, none is replaced |
| The budget was a counter in each supervisor, which grew with time and started again in every replacement | Keys in the store |
| A replacement launched all children without a heartbeat, outside the budget. So did every generation of a launcher in a later phase, and every repeated call after a broken connection | Only generation 0 launches generation 0, and a later phase's launch is claimed. The rest are replacements |
| A peer without a recent heartbeat counted as ended, so under overload every task seemed to be the last one, with all cores idle | It has ended only if it predicted that, or has committed |
| The cost estimate made the same mistake, and waited for its census however long that took | See below |

## Options for the bound

| Option | Assessment |
|---|---|
| An allowance in the payload, divided down the launch tree | A worker's share is one or two invocations, and a split needs 16. A replacement cannot know what its predecessor has spent |
| A budget for each parent, computed from the generations in its LIST | It survives replacements, but four processes supervise the roots, and it does not cover helpers |
| **A fixed number of keys, created with `If-None-Match`** | Exact for any number of processes, and a store that does not answer launches nothing. A first replacement already had such a key |

The first version had W / 8 + 8 permits for helpers, and drew them blindly. A healthy scan of 500 workers uses about 48 of those 70, so draws missed often,
and splits came late or narrow. Now there are twice as many, they are listed together with the peers, and each group of four helpers waits only for its own PUT.

| `aggregate`, 500 x 3 s, p50 / p95 in seconds | Seeds 0 to 19 | Seeds 20 to 79 |
|---|---|---|
| 3a963b2 | 4.79 / 6.10 | 4.71 / 6.25 |
| All permits before the split, two draws each | 5.08 / 6.79 | |
| Each group draws until it has one | 5.39 / 7.37 | |
| Final | 5.29 / 6.17 | 4.76 / 5.89 |

Twenty runs do not settle the median: about half of all runs have a late crash, which adds 0.6 s.

## The cost limit

A worker now counts until its tasks and its children's are committed. A replaced worker that is silent may be dead or only late. Counting it in full would stop a query
early after a real loss, so it counts with the fraction of all unfinished workers that are overdue. The client checks too, since its machine is not the overloaded one.

Metered cost over the limit, for 140 workers that never finish, two seeds each with and without a client:

| Condition | Limit | Ratio |
|---|---|---|
| 14 cores, 400 ms | $0.20 | 0.95 to 1.28 |
| | $0.50 | 0.88 to 0.93 |
| No heartbeat is stored | $0.10 | 1.04 to 1.10 |
| | $0.30 | 0.93 to 0.95 |

With only billed time for overdue workers, and no requests, 240 workers without heartbeats ended at 1.13 to 1.35.

On the stand-ins, 140 workers on four cores of a loaded machine ended at $0.109 under a limit of $0.10, and at $0.222 under $0.20, with 143 and 145 invocations (1f11b3a).

## Real machines

`reordered_quotes` on `sorted-pyarrow`, under `standard`, with default options, one run each:

| Build | Cores | Planned workers | Invocations | Dollars | Outcome |
|---|---|---|---|---|---|
| f2040c2 | 96 | 983 in the widest stage | 11,654 | Over 8 | Timeout with 6 of 766 scan tasks committed |
| 769f0df | 80 | At least 2,344 in all phases | 3,393 | 1.58 | Timeout with 735 of 766 |
| 1f11b3a, whose plan needs no large exchange | 80 | 454 | 509 | 0.35 | The right answer in 30.7 s |

Neither later run reached the limit. In the second, the ends of the workers' logs have about ten replacements and 200 splits, so on real machines it is the helpers that remain.
Many of those tasks had a prediction of exactly ten times their running time, which is the cap for a task without progress. Such a lower bound is no longer published to peers,
and a worker whose comparison with its peers takes over a second does not split.
