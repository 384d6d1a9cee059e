# Stragglers on uneven machines

Unless a table says otherwise, figures are from `cluster compare` on 48 machines of two cores with `--real-size 0.2`, under `standard`: ten queries of the classes `analysis`, `scan` and `join`, one run on each layout.
The variants took turns at each query, and their answers were equal. Times are geometric means over the first row's. **Differences under about 4% are noise.** Pairs are arrival order and sorted.

## Each rule by itself, at 588448e6

| Variant | Time | Tails' share of it | Dollars |
|---|---|---|---|
| Default | 1, 1 | 22%, 25% | 0.037, 0.011 |
| No division | 1.03, 0.99 | 29%, 26% | 0.038, 0.010 |
| No replacement of stragglers | 1.02, **1.12** | 30%, 37% | 0.039, 0.010 |
| No steals of overdue tasks | **1.08**, 1.04 | 27%, 23% | 0.042, 0.011 |
| Twice as many tasks of half the size (`stage_latency_seconds` 0.1) | **1.26**, 1.06 | 29%, 24% | 0.089, 0.019 |
| 0.7 times as many (0.4) | 0.96, **1.09** | 19%, 29% | 0.027, 0.009 |

No rule costs time, so none was deleted. Division gained almost nothing, and the logs showed why.

## Why the last tasks were last

1. **A slow machine,** in most cases. [Placement](placement-by-speed.md) now avoids it, which gained more than any rule in the engine.
2. **The rate was wrong.** A task counted only the time in which its checks slept, and not their requests. A contended task that had run for 3.0 s took itself for 1.9 s old, with all the CPU time and progress of 3.0 s.
   Its progress also fell whenever another scan started, which gave predictions of 20 to 86 s. Both are corrected.
3. **A contended task waited for three quarters of its peers,** and its helpers then needed 0.9 s.
4. **A fault.** A replacement starts about 0.45 s after a crash is seen, and repeats the whole task. Crashes come up to 3 s after the start, so no rule prevents that tail.

## Designs

**Dividing a task that is far behind.** In these stages, the time from a committed fraction `f` until 90% was about `1.4 * (0.9 - f)` times the tasks' age. From `f` = 0.2, a task is now divided into at most four pieces if it would
end later than `1.4 * (1 - f)` times its age, even at 1.5 times its rate.

**A slow worker divides itself at once,** without waiting for a commit, if a sibling's heartbeat shows a healthy worker. I expected that to beat its parent. But a process that is stopped nine tenths of the time needs about 0.35 s for a LIST, a permit and a call,
and in the logs the parent had usually replaced it by then. It was dropped, and its code was not committed.

| With the new placement and early scans | Time |
|---|---|
| The earlier rules | 1, 1 |
| The corrected rate | 1.01, 1.04 |
| Also slow workers at once | 1.01, 0.97 |
| Also tasks that are far behind | 0.97, 0.97 |

On 240 machines with all data, eight other tuning queries ran once in each variant, at 49f015e9:

| Variant | Time | Dollars |
|---|---|---|
| With early division | 1, 1 | 0.107, 0.028 |
| Without it | 1.00, 0.99 | 0.108, 0.030 |
| With it, and 1.4 times as many tasks (`stage_latency_seconds` 0.16) | 1.09, 0.94 | 0.151, 0.037 |

**Early division gained nothing there.** Once placement avoids slow machines, few tasks are far behind, and the last ones are those with a fault. The corrected rate showed no gain either, but the earlier one was wrong.

I therefore removed early division, and the three simulation tests of slow exchange tasks failed. So it stays. The likely reason is [known](stage-tails.md#tests-that-depend-on-the-random-draws): in their stages of eight tasks,
a worker on a slow link may never see three quarters of its peers commit. Those tests depend on the random draws, and I did not try other seeds.

**The widths stay.** Wider stages gain 6% on sorted files for 31% more dollars, and lose in arrival order, where the network has the remaining cores.

**More and smaller tasks** lost, as the first table shows: each task repeats its start, its partial aggregates and the row groups at its bounds, and its consumers poll more producers. That variant gave each task a cold worker.
**Warm workers that take further tasks were not built.** They would save those starts, but not the other costs, and need a claim in the store for each task. For a fault they would save the cold start, at most 0.45 s.

## The result waited for a census

In a third of the queries, the outcome was committed 0.22 s after the last task. It waited for a census of all heartbeats, which corrects the reported cost if many workers were replaced.
"Many" meant a tenth of one supervisor's children, and a coordinator with three children saw that after one fault. It now also takes a 25th of the query's workers, up to three replacements. That saves those 0.22 s by the logs; it was not timed by itself.
