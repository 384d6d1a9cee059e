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
