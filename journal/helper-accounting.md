# Shared slowdowns and the cost of helpers

All figures are **simulated**, with the named test of `coldq-simulation` or its `measure` commands. Virtual time repeats exactly. The intermediate builds were not committed.

## When every worker is slow

In `extreme_slowdown_of_all_processors_launches_no_backups`, 256 workers all run 50 times slower. Each took itself for stalled after 4 s, or for lagging once a few peers had committed.
Nothing local tells a slow worker that a new one would be as slow, and commits tell it too late. So a heartbeat now has a flag for "ready, but neither running nor waiting for a core",
and a slow worker lists those of its siblings. If two thirds have it, the worker reports no stall, and divides only for work.

| Version | Invocations |
|---|---|
| b42ec91f | 787 |
| The siblings' flags | 265. All nine extra ones came from one worker without a sibling |
| Also the client's children, if there are under four siblings | At most 260, the test's limit |

Leaving exited siblings out of the sample failed: once the fast ones had exited, the slow ones were the majority, and a consumer ended 12 s late.
The flag replaced the predicted end, which nothing read any more. A heartbeat's size encodes its state, so its padding fell from up to 22 kB to 337 bytes.

**Replacing only flagged workers failed.** A worker on a slow link computes too little to raise the flag. With `measure-scenarios`, seeds 0 to 7, the median of `g-start` rose from 2.29 to 2.91 s, and that of
`f-short-tasks` from 3.24 to 3.64 s. The low CPU share therefore still counts for generation 0. A replacement needs the flag: it was itself replaced while it looked for its committed tasks.
The two medians are now 2.33 and 3.37 s, and that of `b-long-tasks` is 5.17 s, against 6.46 s without any change of this note.

## Slow helpers

Two tests of slow backups passed or failed with any change of the random draws. The trace of a tail of 12.3 s showed two slow helpers in a row, called after 4.2 and 10.4 s.

| Change | Longest tail of `measure_consumers(0.15, false, seed)` |
|---|---|
| None | 12.3 s in 12 seeds |
| A slow helper divides its piece | 5.7 s in 36 seeds |
| Also the second call after 1.4 instead of 2 predicted durations | 4.6 s in 36 seeds |

## Counting helpers

Helpers were counted only by their caller. The cost limit thus missed the helpers of helpers, duplicates, and helpers whose response was lost.
To measure that, I let one-task queries divide in the two tests of `costs.rs` that run every fault.

| Design | Reported costs off by over 15%, of 164 runs | Cost over the limit if all responses are lost |
|---|---|---|
| The caller counts its helpers, and a helper that has helpers writes a heartbeat | 62, from 0.58 to 1.83 | 4.9 times |
| **The caller counts the first 1.25 s, and the helper's own heartbeat the rest.** A commit's sample overrides an older heartbeat | 7, from 0.58 to 1.30 | 1.6 times |

A heartbeat from the start would also show short duplicates, but its two PUTs cost as much as 0.3 s of a helper. Without it seven runs fail, so **one-task queries are still not divided.**
A pending call was still charged for 1.25 s, until [a later fix](bugs/cost-limit-missed-its-bounds.md).

The threshold of $0.10 is gone. The helpers of underestimated tasks may spend 2.5% of the limit a second, and the census is scheduled for that rate.
At 5%, `cost_limit_counts_nested_helpers_and_those_whose_response_is_lost` spent 1.22 times its limit.

## The bound on invocations

One pool of 512 helpers had made the bound three times weaker for 40 workers. Now a wait draws from the old pool of W + 32, so overload has the old bound. Underestimated tasks and waves have another 512.
Slow workers need those too: with 40 tasks of 8 s and a tenth of the workers at half speed, the first few took the whole small pool, and the p95 of 40 runs rose from 9.7 to 17.2 s.

## A biased sample

A task listed the shard of a peer only after it had found that peer committed, and it repeats the probe. It now takes the mean of that shard and the last one, whose tasks start latest.
In a full account, that cut the helpers of ten needless replacements from 54 to 30. They now also read the throttling signal before they divide.
