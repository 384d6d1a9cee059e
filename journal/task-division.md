# Dividing any task on its own rate

Merged as b42ec91f. Apart from one scan [on real workers](#real-workers), its gains are simulated.

**Problem.** On 480 cores, most slow queries waited for a few tasks while the cluster was idle. Only a scan that [lagged its peers](task-splitting.md) was
divided. So 17 equal tasks of 13 s, a stage's only task, and every task that reads an exchange ran whole.

## What a piece is

| Option | Assessment |
|---|---|
| A range of one coordinate | A stopped scan's position does not convert to it exactly |
| Boundaries that the executor proposes | A stalled attempt has no executor to ask |
| **A path of up to four cuts,** each by rows, producers or partitions | Built. It depends only on the plan, so any process can compute any piece |

| Option for consumers | Assessment |
|---|---|
| Producers write slices finer than tasks | Every query pays for smaller frames, and the last slice is still indivisible |
| **A piece reads the covering slices, and recomputes each row's partition** | Built. The repeated read counts as setup, which limits the pieces |

An elastic stage is right for any ranges, so it needs no declaration. The attempt samples up to 256 partitions, which gives 20 keys among 8,192
partitions ranges of their own, and shows when one key dominates. Pieces return their inputs' statistics by producer, so that the merge counts each once.

## The policy

Work is CPU time or bytes, never waiting. `split_policy.rs` lists the three reasons. A slow worker recognizes itself: its compute
thread is not parked, yet it neither runs nor waits for a core. It therefore need not wait for the median peer.
[Shared slowdowns and the cost of helpers](helper-accounting.md) has the later changes.

## Figures

All are **simulated**: `coldq-simulation measure-scenarios b- c-w f- g- asof-48`, `standard`, seeds 0 to 3, checked answers, at 5787e7ef and with this change on b02f623c.
The second also has leases. The p95 is the worst run. The model [overrates splits](scheduler-simulation.md).

| Scenario | p50 / p95 before | After | Helpers | Roofline |
|---|---|---|---|---|
| `b-long-tasks` | 16.96 / 18.44 | 6.71 / 8.00 | 0, 141 | 1.5 |
| `g-start` | 4.30 / 4.34 | 2.23 / 2.52 | 0, 10 | 1.5 |
| `f-short-tasks` | 3.27 / 3.65 | 3.24 / 3.48 | 0, 0 | 1.6 |
| `asof-48`, where the first policy collapsed | 6.35 / 6.53 | 6.62 / 6.71 | 9, 9 | 4.8 |
| `c-window-in-one-task`, whose stage is not elastic | 7.16 / 8.16 | 7.07 / 8.17 | 0, 1 | 1.1 |

With `max_piece_count` 1, so with leases alone, those of `b-long-tasks`, `g-start` and `asof-48` were 17.00 / 18.46, 2.58 / 4.11 and 6.67 / 14.23 s.
For `measure aggregate`, 500 tasks of 3 s went from 5.08 / 7.28 to 5.31 / 5.86 s (12 runs), and 32 of 2 s from 2.89 / 3.28 to **2.92 / 3.61 s** (100 runs).
These figures precede two limits: work is a reason only among at most 128 running tasks, and a query whose stages each have one task is not divided, since its reported cost was 0.6 to 1.5 of the meter.

An earlier version of this change, alone and without leases, gave 5.83 / 6.62, 2.41 / 3.00 and 6.55 / 6.61 s for the first, second and fourth rows.

## Real workers

The debug build of f1b5d1bb, on one `zero-latency` node of a 32-core machine with a load of 160 to 300. `coldq query` sums by `n % 1000`, over 24 million rows in 8 files,
`CASE WHEN n % 64 = 0 THEN levenshtein(repeat(n::VARCHAR, 12), repeat((7 * n)::VARCHAR, 12)) END`. The planner chose 6 workers. The runs alternated, and their answers were equal.

| `max_piece_count` | Longest attempt, CPU s | All CPU s | Invocations | Elapsed s, mostly waiting for cores |
|---|---|---|---|---|
| 1 | 4.8, 5.0, 4.6 | 26, 27, 25 | 12 | 29, 37, 13 |
| 16 | 1.3, 1.3, 0.9 | 37, 34, 31 | 45, 43, 48 | 20, 13, 8 |

The same expression on every one of 800,000 rows was planned as one task, and took 30 CPU s undivided.

## What failed

- **Permits were drawn after the decision.** `b-long-tasks` started 49 helpers and gained nothing: a race with one missing piece cannot be won. Permits now come first and
  set the piece count, and a narrow query has 512 helpers.
- **Dividing every long task** failed over 20 simulation tests, mostly of costs. Helpers write no heartbeat, so cost limits were passed up to four times, and reported costs were 0.6 to 1.6 of the meter.
  Work is now a reason only above 1.5 times the planned duration, and under a cost limit of at least $0.10. That avoided the cases. The threshold of $0.10 has since been replaced.
- **The rate ran until the latest sample.** With steps of 0.4 s it predicted far too much work. It now ends at the latest step.
- **The time without progress** stands in for operators that report nothing. On a slow worker it counts from the peers' first commits. That did not help 256 workers that were all 50 times slower: they made 752 invocations before, and 787 after, of which 222 were helpers and 309 replacements.
- **A worker with helpers never reported a stall.** If the helpers were cut off too, the query timed out. That exemption now expires.

## Checks

`COLDQ_POLICY='{"forces_division": true}'` divides every divisible task at a random time, and some pieces again. A quarter of the random queries and 600 fault schedules use it.
The schedules now also check the result's order. The planner's tests run nested pieces of every kind.
With it, the 134 tests of band aggregates, open bands, long frames and running windows passed on real workers, and so did 450 random queries (from 700000 and 710000; few of them reach cells).
A stage whose program depends on its task index has task parameters. It is therefore not elastic, and is divided only if the planner gave it subcells.

## Left

- Not divisible: a stage that is not elastic and scans nothing, aligned inputs, cells of aggregates, of summarized windows, of bands that leave their cell and of pruned scans, and one key of an aggregate or window. A cell has eight subcells.
- A query whose stages each have one task is not divided. Pieces of at least 4 s, which write heartbeats, would probably keep its reported cost right. That was not tried.
- Sorts and windows report the rows that they have emitted. That gain was not measured. The output of aggregates and spilled joins reports nothing, and is divided after about 1.5 s without progress.
- Work is a reason only among at most 128 running tasks. No run on real machines shows whether more would gain, and the first policy collapsed there.
- A commit's upload is not overlapped, divided or shown in timelines, and readers fetch the same padding.
- Parents still replace slow workers, and consumers still repeat late short tasks. Narrowing the first [failed](helper-accounting.md#when-every-worker-is-slow).

## The exact rules, at 1bd77706

| Task | Pieces |
|---|---|
| Scan | The rows that it has not reached |
| Cell | Up to eight subcells, which race the worker |
| Elastic stage | Ranges of partitions, or of producers if tasks may share a key. They race the worker |
| Relay | Ranges of producers, which race the worker |
| Any other | One copy, if the worker or its link is slow |

A task with more work than was planned gets as many pieces as the planner would have made tasks of it. Waiting for a core or the store counts only after half of its peers have committed.
A worker that the platform runs slowly is divided or replaced, unless two thirds of its siblings are slow too. Helpers may spend 2.5% of the cost limit a second, and
write heartbeats after 1.25 s. A query whose stages each have one task is not divided.
