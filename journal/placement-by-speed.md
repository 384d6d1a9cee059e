# Placing workers by the speed of their machines

## Problem

Tails were a quarter of a query's time. On 48 machines of two cores, I joined the workers' logs with the timelines of 56 queries, and looked at the last two tasks of each stage with a tail over 0.6 s.
**One machine had most of the late tasks that no injected fault explains.** Its host took 0.43 to 0.94 s for each second that it computed, against 0.11 on the median machine. It also logged 109 divisions, and the median machine 18.
For equal numbers of workers, the machines' busy and stolen time ranged from 207 to 426 s. The launcher counted only workers, so every wide stage had one or two tasks on that machine.

The engine can only repair that: a helper needs 0.6 s, after a measurement of 0.4 s. The launcher can avoid it.

## What to measure

| Signal | Assessment |
|---|---|
| A probe that computes | It costs CPU time on an idle cluster, and would miss the price of page faults and system calls |
| The workers' wait for a core | It follows the load that placement controls, so it would oscillate |
| Stolen time alone | It finds the worst machine, but not those with a slower processor |
| **The CPU time of a worker's start, times one plus the stolen share** | Built. All nodes start the same executable, and it is measured anyway |

The start took 5.9 to 9.3 ms in the median on 47 machines, and 14.7 ms on the slow one. Its correlation with the median duration of a machine's tasks, relative to their stages, was 0.77. That was measured with the new placement on, and the slow machine contributes much of it.

A scheduler now chooses the least `(workers per core + 0.35) * relative start duration`. The constant stands for serving blocks, which every machine does. It was not tuned.
Fast machines thus get the first workers, which include the coordinators. Nodes that share a machine, as those on loopback addresses do, report no speed, since theirs would differ only by noise.

## Gain

`cluster compare`, ten queries of the classes `analysis`, `scan` and `join`, `--real-size 0.2`, `standard`. Two alternating rounds of one build, whose launcher had a switch for the experiment. All answers were equal.

| | Arrival order, before | After | Sorted, before | After |
|---|---|---|---|---|
| Time, geometric mean | 1 | **0.91** | 1 | **0.87** |
| p50; worst, s | 5.9; 14.8 | 5.3; 11.3 | 3.1; 6.0 | 2.6; 5.6 |
| Largest stage: 90%; last, s | 4.8; 6.1 | 4.3; 5.3 | 2.7; 3.3 | 2.5; 3.0 |
| Dollars | 0.0365 | 0.0327 | 0.0094 | 0.0087 |

The slow machine got 5 of the tasks in one round, and the median machine 35.

**This gain is the stand-in's.** It says nothing about Lambda, whose placement the engine cannot influence. A slow machine also still serves its share of the blocks.
