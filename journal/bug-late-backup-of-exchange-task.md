# An exchange task on a slow worker got no backup in time

**Found by** the shuffle on 1,000 machines, and reproduced on one by an independent model tester of scale: with 24 workers on links of 20 MiB/s, of which 8% had a tenth of that,
a query of 7 s took 26 to 29 s.

**Cause.** No remedy applied. Only scans are split, consumers steal only short tasks, `Slow` needs CPU-bound peers, and `Stalled` needs under 256 kB/s.

**Fix.** A task that reads an exchange, and uses under 40% of a CPU and of a link a second after its inputs are committed, lists its peers' commits. Once it has taken 1.5 times
as long as their median, its heartbeat reports a stall, and its parent replaces it. A task that is merely large uses its CPU or its link, and sends no LIST.
Letting a waiting consumer run long tasks too was rejected unmeasured: it would hold two large tasks in one worker's memory.

The tester's three seeds now take 13.4, 17.2 and 17.9 s, and the backups end 4 to 6 s after the median task. That was on one machine only.

**Cost.** One LIST for each such check, at growing intervals. If all links are far slower than Lambda's, a large task gets up to two useless backups.
**Left.** A stage with one task has no peers, and a worker that waits for a core is not replaced.

**Test.** The simulation's `exchange_task_on_a_slow_link_is_backed_up`. The last consumer ends at most 4.0 s after the median one in 12 seeds, and up to 12.0 s after it without the fix.
It replaces an expected failure that could not tell: its slow workers were replaced during the scan, and it compared a backup with a median of 0.3 s, which no backup can meet.
