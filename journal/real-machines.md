# The stand-ins on separate machines

## Question

Until these runs, every fault was a signal to a process on one machine, and every "1,000 nodes" shared one kernel. Would
power loss, partitions and empty disks behave the same, and would anything break with real network paths?

All machines are virtual, with 4 GiB per core, joined by an overlay network whose tunnels use their cores. Their speed
varies by up to a factor of two. Every run used `standard` and `python -m benchmarks cluster`.

## 16 machines with faults

13 worker machines and 3 index machines of one core each, and a client. 62 million quotes a day, both layouts, 13 workers
per query. `coldq cloud check-store --clients 4` ran beside the benchmark. The faults came one after the other: power
loss (15 s) and a partition (25 to 30 s) of a worker machine, the same for an index machine (15 to 20 s), and then the
replacement of one machine of each kind by an empty one.

| Run | Queries | Store history |
|---|---|---|
| Commit 9f2b4ff, 4 days | 60 right, 1 explicit error; the phase's time limit cut the rest | 35,140 events, linearizable, no lost key; 24 failed requests |
| Commit 9c35ece, 3 days | 64 of 64 right | 36,481 events, linearizable, no lost key; 5 failed requests |

The first run found two defects.

- A window over 4.8 million rows per task was refused for lack of memory, although that is the design point. Local
  runs had been smaller. Windows now cut their partitions, and sorts keep more rows in memory.
- The benchmark script could not restart a machine after a power loss, because its unsynced process ID file came back
  empty. The two machines stayed down for minutes, which by accident tested more than was planned: the store rebuilt 568
  blocks, and another worker machine was replaced meanwhile without loss.

The slowest queries of the first run, 23 and 25 s against about 4 s, were scans during a partition or a restart. In the
second run no scan took more than 8.3 s. The phases of the runs differ, so that is not evidence of a fix.

## 300 machines

290 worker machines of one core, 9 index machines of four, and a client; `--keep-paths-active`; commit 9c35ece. Two days of
1.38 billion quotes, sorted layout, two copies. Look-ups took 0.6 s; on 2,000 workers, two aggregates took 3.8 s, the ASOF join 6.1 s and a
shuffle 15.4 s, as medians of three. All 30 timed queries were right,
and the store reported no error of its own in 1.66 million requests. Nothing had to be changed for this size.

| Observation | Figure |
|---|---|
| Idle CPU and peak memory of a store node, median and worst | 0.3% and 0.5% of a core; 66 and 131 MB |
| The same for an index node | 1.6% and 2.2%; 126 and 145 MB |
| 2,030 GETs of one 10 MB object at once, 7 per machine, until the last ends | 4.2 s, and 2.3 s for a second object |
| Throttled requests in one ASOF join | 21,706 |
| Rows that the join's 2,000 cells scanned, of 1.45 billion | 1.86 billion |

- The hot object misses its target of 2 s. The median machine was nearly as slow as the last (3.8 and 2.1 s), so the time is
  probably in the distribution tree and not in stragglers. The second object being faster suggests that the first paid for
  opening peer connections. The Python clients shared each machine's one core with the store. In the second round one
  client raised an error that was not recorded; the clients did not retry, and the profile injects 500s.
- The throttling is probably the day's one directory: 2,000 workers fetch from one prefix, which allows 5,500 reads a second.
  The scan's mean task took 1.5 s, of which 0.08 s was CPU. Fewer, larger requests are the first thing to try.
- `--keep-paths-active` was not compared with a run without it.

## 2,000 workers on 224 cores

56 worker machines and 5 index machines of four cores, commit 7c5d615, sorted files, 8 days of 1.07 billion quotes. Each
query ran twice with `--timeline`; the answers were not checked. This was the first look at the whole critical path.

| Query | Seconds | What the timeline and the counters showed | Fix |
|---|---|---|---|
| `effective_spread` | 5.8, 6.0 | 28,000 503s and idle cores. The median task took 2.4 s, with 65 ms of CPU | [A request budget](scan-requests.md) |
| `spread_by_symbol` | 6.4, 6.7 | 21 GB downloaded for 16.5 GB of committed reads | [Fewer hedges when many requests are late](request-hedging.md) |
| `distinct_messages` | 23.0, 23.2 | 500 backups and 130 steals of healthy workers that waited for a core; 400,000 requests | [Contention is not slowness](stragglers.md) |

99% of the workers ran after 1.42 to 1.81 s, with a median of 1.55 s over the eight runs. Of a worker machine's busy time,
about half was in the kernel, much of it clearing new pages.

## 64 machines

60 worker machines of one core, 3 index machines of two, and a client. With 120 workers and 4.76 million quotes a day
per core, each machine has the load that it would have among 1,000.

**Scans took three times their roofline, on machines that were half idle.** My first guess was a few slow machines. It was
wrong: all 60 had about the same load. The median task of `quote_quality` ended at 8.3 s and the query at 17 s. Machines that
got a third worker ended at 13 s, and the rule for slow workers, which compared CPU shares, could not see a slow worker among
workers that all waited for the network. Single runs on sorted files:

| Commit | Change | `quote_quality` | `largest_late_quotes` |
|---|---|---|---|
| 9a93fd0 | | 15.2, 17.7 s | |
| 9a93fd0 | No replacement and no stealing of overdue tasks | 17.5 s | |
| c8c6f99 | Contention is not slowness; Reno; faster aggregates | 19.2 s | 16.6 s |
| c645390 | Backups by a task's predicted end | 11.5 s | 10.0 s |

The same run showed that sorted `top_symbol_next_quote` broadcast 30 MB to every task. It took 10.4 s, and 1.7 s after the fix.

**The archive.** Each machine generated and stored 14.1 GB in a single copy in about 224 s (commit 9a93fd0). `table add` of the
11,402 objects took 6.6 s. Scanning one small column of all 300 days took 11.1 and 9.4 s, in 110,000 requests. Those two
answers were not checked, because the store was erased before `collect` ran.

**The reference.** An ordinary shard took 52 s on one core, but the most active symbol's took 175 s on four, and that shard grows with
the cluster. The hot shards can now be computed in advance, with `prepare-reference`. For 294 machines that took 142 CPU-minutes.

**Faults under eight analysts** are in [another entry](many-machine-figures.md). No fault changed the duration of a round by more than 13%. The
rounds overload the cluster on purpose: a scan that takes 5 to 9 s alone takes up to 49 s, with or without a fault.

## 300 machines, both layouts

The figures are in [another entry](many-machine-figures.md). Needless backups in the shuffle fell from 500 to 38. These bottlenecks remain:

| Bottleneck | Evidence | Next attempt |
|---|---|---|
| Time slices in arrival order | Each of 2,000 cells reads a whole row group of every venue: 300 GB for 15 GB of columns, and 38 s. With page indexes instead, there was no result in 42 s | No more direct cells than a venue has row groups, or an exchange |
| The tail of short tasks | The median task of `spread_by_symbol` ended at 4.3 s, the 99th percentile at 9.4 s and the last at 12.0 s. No task was split, and the last ones had no backup | Whole backups of lagging tasks on contended machines |
| Exchanges that are wider than their data | `block_trades` and `bid_value_distribution` give 2,000 tasks to stages with little input, and make 290,000 to 510,000 GETs. Their results arrive 3 to 5 s after the last stage | Size those stages by their rows, also under `--workers` |
| Polling in long shuffles | `distinct_messages` made 35,000 LISTs and 29,000 PUTs. Its second level wrote 14.2 GB for 11.4 GB of input, in smaller frames | |
| Look-ups in arrival order | 3.5 to 4.7 s on 68 to 98 workers, against a roofline of 1.1 to 1.2 s | |
