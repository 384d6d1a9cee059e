# Starting a task's scans together

## Problem

Workers logged their CPU time, bytes and progress every 0.1 s, on 48 machines of two cores. The median task of an ASOF join on sorted files took 0.88 s for 0.4 CPU s:

| Seconds | What it did |
|---|---|
| 0 to 0.2 | Fetched and indexed the trades |
| 0.2 to 0.6 | Waited for the quotes, which it had only then requested |
| 0.6 to 0.9 | Decoded and joined them |

A task with three joins repeated that for each, and took 1.77 s for 0.75 CPU s. A window's second pass waited 1.7 s for its producers, and then 0.3 s for its first bytes.
The progress of such tasks also fell, from 1.0 to 0.12, when the next scan started. That produced predictions of 20 to 86 s for tasks with under a second left.

## Options

| Option | Assessment |
|---|---|
| Start every scan when the plan is decoded | Hash joins, limits and an ASOF join's history execute a narrower scan or none, and would fetch up to 64 MiB in vain |
| Execute the input early, and keep its stream | Operators look at the scan's node for its row count and counters, and may execute it again |
| **The operator asks the scan to start, and the scan keeps the stream for its first execution** | Built, for the cells of ASOF joins, band joins and the second pass of windows |

Early scans share three fifths of the read-ahead, so that they cannot starve the scan that is being read. They fill only their first window. Letting that grow during a wait for producers was not tried: it would compete with those producers' stragglers.

## Gain

One round of ten queries on both layouts, `--real-size 0.2`, with a switch for the experiment and equal answers. Six of the queries have such a scan.

| Mean of the largest stages, s | Arrival order, before | After | Sorted, before | After |
|---|---|---|---|---|
| Half of the tasks have ended | 4.1 | 3.8 | 2.3 | 2.1 |
| The last | 5.6 | 5.4 | 3.1 | 3.1 |
| The queries' time, geometric mean | 1 | 0.98 | 1 | 1.00 |

Typical tasks end 0.2 to 0.3 s sooner. **The gain for whole queries is within the noise of one round,** about 4%: a replacement after a fault still ends when it did.
