# The tail of a large scan

## Problem

The last task of a large scan should end at 1.2 times the median task's end, and never above 1.6. At f2040c2 it was 1.4, and 2.2 at worst. **The target is still missed.**

## Where the time goes

`spread_by_symbol` on the generator's sorted files has 199 tasks of 1.1 CPU seconds. On 40 machines of two cores, under `standard`, the median task ends at 4.9 s, and
the 95th percentile at 6.2 s. That is 1.27 without any fault: machines that share two cores among five workers and a store node do not finish together. Those tasks need
under a second more when that becomes clear, and a helper needs 0.55 s to start. A ratio of 1.35 to 1.45 is therefore the floor of this design on saturated machines.
All above it came from one or two tasks whose backup started 2 to 3 s after the median's end.

## Attempts

| Attempt | Measured | Result |
|---|---|---|
| 1. Split once a quarter of the peers have ended, if the task ends 1.5 times later than they did. Before, it took half of them, and a contended worker halved its prediction | Simulated, 128 x 2.5 s on 32 machines that differ by up to 3 times, 12 runs | 15.4 s (1.74) without splits, 13.6 s (1.54) before, 11.8 s (1.31) after |
| | The scan above, 8c8c4e1 | 8.3 s (1.51) and 8.9 s (1.76) |
| 2. Take peers' ends from their commits, since contended workers end long before their predictions. Count fetched bytes as a tenth of the progress, not half | Simulated, 199 x 1.8 s on 40 machines, 30 runs | 6.61 s (1.32) before, 6.47 s (1.29) after |
| | The scan above, 1f11b3a | 8.2, 9.3, 6.8, 7.1 and 7.3 s (1.53, 1.84, 1.37, 1.43, 1.47) |
| 3. The same, and compare with the fastest peer ever sampled | Simulated, as for 2 | 6.18 s (1.23), with a p95 of 7.25 against 7.09 s, for 3 to 7% more cost. Not kept |
| 4. Shorter heartbeat intervals under contention, and no margin for siblings that have ended | Only the simulation's tests | Not measured on real machines |

The answers of these runs were not checked. The logs of attempt 2 showed workers that predicted an end at 13 to 14 s and had announced an eightfold interval, which led to attempt 4.
The simulation does not show the runs above 1.5, so it cannot confirm that cause.

## Each mechanism alone

The same machines, 8c8c4e1, with `COLDQ_POLICY`. Seconds, and the tail in brackets.

| Off | `spread_by_symbol`, two runs | `most_traded`, 30 workers: median and worst of six | Its dollars |
|---|---|---|---|
| Nothing | 8.3 (1.51), 8.9 (1.76) | 1.36, 1.43 | 0.0030 |
| Splits | 9.3 (1.78), 9.6 (1.88) | | |
| Replacement of stragglers | 7.5 (1.40), 9.1 (1.84) | | |
| Twins | | 1.33, 2.07 | 0.0020 |
| The raced final task | | 1.48, 1.72 | 0.0030 |
| Steals of overdue tasks | | 1.59, 2.13 | 0.0032 |

None was deleted. Replacements show no gain in two runs, but only they act on a paused worker before its stage has ended, and without them the simulated p95 of 500 workers is 10.3 s against 6.1 s
([task-splitting.md](task-splitting.md)). Twins are the weakest case: half as much cost again, for a better worst run out of six.

## A slow worker without peers

A random schedule timed out with one long task on a worker at a tenth of the speed. "Slow" compares with peers, and all peers were idle. A worker that has its inputs, and
for 4 s neither moves data nor gets or waits for 15% of a core, now calls itself stalled.
