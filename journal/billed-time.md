# Where billed time goes

## Problem

Billed time was 8.9 times CPU time on the real-size benchmark, against a target of 2.5. Timelines showed an attempt's CPU time and its
waits for inputs, but not whether the rest was the store or a busy machine. Attempts now also record their time in the run queue.

## The split

669833d on 40 worker machines of two cores, `standard`, `sorted-pyarrow`, 5.8 billion quotes, default options, one run each. Seconds, from the engine's statistics:

| Query | Workers | Billed | CPU in attempts | Waiting for a core or the store | Run queue | Waiting for inputs | Outside attempts |
|---|---|---|---|---|---|---|---|
| `trade_value_histogram` | 125 | 47 | 11 | 11 | 7 | 0 | 24 |
| `market_betas` | 97 | 194 | 26 | 94 | 115 | 21 | 54 |
| `trade_bursts` | 142 | 692 | 141 | 151 | 176 | 211 | 189 |
| `effective_spread` | 228 | 1,983 | 196 | 1,669 | 1,991 | 25 | 93 |
| `bid_value_distribution` | 472 | 6,219 | 496 | 3,319 | 3,516 | 2,019 | 385 |

The run queue sums a worker's two threads, so it can exceed the column before it, and cannot separate the two waits exactly. A cold start is not billed.
Time outside attempts is the commit, the exit, waiting for decisions and children, and attempts that lost.

**A large scan is billed mostly for the lack of cores.** With three workers per core, which the store's transfers share, `effective_spread` spent 84% of its billed time
in that column, and 6% in the two that the engine controls. With a core for each worker, as on Lambda, the simulated ratio is 1.2 for an aggregate of 200 workers, 1.4 to 1.6 for
shuffles of 100 to 2,000, and 1.5 to 2.5 for narrow queries, whose twins count. No policy can reach 2.5 while three workers share a core, and the engine cannot know the core count before it launches.

## Attempts on the rest

| Attempt | Result |
|---|---|
| [A late launch instead of resident workers](adaptive-execution.md#workers-that-stay-or-a-late-launch) | Cheaper only before a narrow stage |
| [Commit lists](large-exchanges.md#finding-commits) | Simulated ratio 1.44 to 1.34 for a direct shuffle of 400 workers, and a third fewer dollars |
| [A shared relay instead of two direct passes](large-exchanges.md#levels) | `bid_value_distribution`: 6,946 to 2,019 s of waiting for inputs, with a lower width too |
| Launchers poll for a decision every 0.15 s while they compute | 1,006 to 550 such polls in a simulated shuffle of 100 workers, at the same latency |

What remains of the waits is the tail of each stage: `trade_bursts` has five wide ones, and its scan's last task ends at 1.6 times the median.
`trade_value_histogram` is too wide. Its median task takes 0.18 s, because the scan is sized for as many groups as rows, and no commit exists yet to correct that.
