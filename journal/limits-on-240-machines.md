# What breaks at the limits

**Question.** Do waves work on a cluster, and do forty analysts, writes and `table optimize` end with right answers while machines are destroyed, paused and cut off?
On 32 cores, forty real-size queries and a stage of over 2,000 tasks saturate the machine before they reach any limit of the design.

**Size.** The brief's 14 TB on 1,000 machines was not run. It needs about 850 core-hours, and 523 were left. So 240 machines of two cores held five real days and an archive of 80 more:
2.2 TB, or 9 GB of tables for each machine against the brief's 14. A rehearsal on 48 machines came first. Both used 255 core-hours.
The build was ec86c2ed with [admission](admission.md), under `standard`. Every figure is of one run.

| Load | Faults | Result |
|---|---|---|
| Loading 231 billion quotes; indexing their 29,040 files and the trades | | 191 s; 7 s |
| Forty analysts, 81 queries | | [0 to 8 failed](admission.md#measurements), by the rule |
| A distinct count of 11.5 billion texts, 960 tasks in each of two stages | | 40 s |
| The same in waves of 480 | | **109 s**, with the same answer |
| At once: an aggregate of all 231 billion quotes, forty analysts, repeated insertions and deletions of 148 million rows, and after a minute `table optimize` of 6 billion | Two machines destroyed, one paused for 25 s, two cut off for 25 s, an index machine paused for 20 s | The aggregate took 128 s and $6.48, and counted the footers' rows. `optimize` took 81 s, and kept each day's checksum. Every write was there whole, or deleted. **51 of the 81 queries timed out or were refused;** the other 30 were right |
| On 48 machines at once: eight analysts in waves of 32, writes and `table optimize` | The same, with one machine destroyed | Nothing failed. p95 was 33 s |

Analysts' answers were compared with those of the first run without faults, not with DuckDB. One result was too large to compare.

**Finds.** No answer was wrong, no write was lost, and no query outlasted its timeout.

- The last load asks for more than the cluster has: the aggregate alone keeps it busy for over a minute. A query that runs for over 25 s no longer holds the queue, so the analysts share the cores with it.
  No fix is planned. Holding them back would fail them too.
- **WAV1.** In waves, the distinct count's second stage had no backup, and its longest task took 54 s against a mean of 7. Without waves it had 46 backups, and its longest task took 21 s.
  [Its first stage had used all permits for helpers.](bugs/waves-waited-for-slow-workers.md)

## Did the fixes cost speed?

**Question.** The queue, the accounting and the division in waves changed after the main number was measured. Did the held-out queries get slower, and does a shuffle in waves now end in time?
One machine has no slow neighbor and no wide last wave, and the simulation has twice preferred a policy that real machines do not. So this needs the 240 machines of [that measurement](where-time-goes.md).

**Method.** Commit 8a5b9d3c, with that measurement's command, seed and 40 queries, on other machines. They were held for 23 minutes, or 195 core-hours. No query failed.
All 116 answers equal those of 49f015e9, of which 64 had been compared with DuckDB on a sample.

| One run each, not alternating | Arrival order: 49f015e9 | 8a5b9d3c | Sorted: 49f015e9 | 8a5b9d3c |
|---|---|---|---|---|
| p50; p95; worst, s | 7.7; 14.8; 19.9 | 6.8; 14.2; 19.9 | 4.1; 8.9; 15.5 | 3.9; 8.3; 13.4 |
| Time, geometric mean; the worst query's ratio | 1 | 0.94; 1.24 | 1 | 0.98; 1.29 |
| Dollars for each query | 0.097 | 0.093 | 0.033 | 0.031 |
| Workers' CPU s | 19,225 | 18,161 | 8,269 | 7,959 |

Different machines explain a change of that size, so this shows no cost and no gain. Three of the queries then alternated three times with the engine of 75d8752, under the same stand-ins:

| Seconds | Arrival order: 75d8752 | 8a5b9d3c | Sorted: 75d8752 | 8a5b9d3c |
|---|---|---|---|---|
| `depth_quantiles` | 9.7, 9.2, 9.5 | 9.4, 10.0, 10.3 | 5.3, 5.2, 5.2 | 4.8, 4.8, 4.9 |
| `quotes_before_largest_trade` | 2.6, 4.2, 2.5 | 2.6, 3.9, 3.6 | 2.1, 2.0, 1.7 | 1.9, 2.3, 2.0 |
| `venue_price_leadership` | 11.2, 11.2, 11.7 | 10.6, 12.1, 11.1 | 5.6, 5.3, 6.3 | 5.7, 6.0, 5.8 |
| Geometric mean of the medians' ratios | 1 | **1.14** | 1 | 0.98 |

The 1.14 is mostly the short query's, and in arrival order the ranges of each query overlap. At 49f015e9, five queries gave 0.93 and 1.00, so a small loss in arrival order is not excluded.

**Waves.** A distinct count of 5.7 billion texts, with 960 and about 850 tasks, took 19.4 s twice in waves of 480, and 22.6 s in one wave, with equal answers. In waves, the longest task took 1.9 to 2.3 times its stage's mean, against 7.7 in WAV1.
That is half of WAV1's data, and the build without the fix was not run on it.
