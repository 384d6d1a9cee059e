# The second run on 1,000 machines

## Conditions

Commit 7abc835, `standard`, default options and 8 + 3 coding, from `benchmarks/cluster/run-scale` with `--seed 15 --keep-paths-active`. There were 984 worker machines of one core
and 4 GiB, 15 index machines of four cores, and a client of eight. They are virtual, their overlay network uses their cores, and their speeds differ. The machines were held for 38 minutes,
of which starting them and copying files took 17. So nearly every figure is a single run.

**The network was far more broken than planned for.** The design assumed that 1% of the machines are partly cut off. None of these links was cut on purpose:

| Minutes after the stand-ins started | 2 | 5 | 8.5 | 9.5 | 17 | 21 |
|---|---|---|---|---|---|---|
| Machines with missing links, according to the overlay | 98 | | 50 | | 14 | 7 |
| Named by the store: partly cut off, slow, unreachable | | 64, 16, 5 | 47, 2, 0 | 35, 2, 3 | 8, 2, 4 | 12, 5, 18 |
| Machines gone, of which three were destroyed on purpose | 0 | 0 | 0 | 3 | 4 | 6 |

Nearly every machine had some peers that it could not reach, and one index machine was among the broken ones. The large queries ran between minutes 5 and 8. At `ee8a928`, five such machines had made
four of five wide queries time out.

## Preparing the script

| Problem of the first version | Change |
|---|---|
| Fixed shares of the files, so the slowest machine ends the load, and a cut-off one never does | Machines claim three files at a time through conditional writes, in pools of 24, and repeat overdue items |
| Barriers wait 20 minutes for a missing machine | They wait 3 s for the last tenth. 48 machines missed the first one, and joined later |
| The joins of 1, 4 and 21 days each had their own reference, and DuckDB ran twice to be timed | One untimed answer per day and shard. The top symbol's shard goes to the index machines, since a shard of 50 million quotes already took 2.8 GB |
| The archive is loaded completely or is useless | It is loaded in order of days until a deadline |
| The aggregate's columns had 1.9 bytes a row, or 220 GB | It also reads `ts`, and has 478 GB |

Rehearsals had the same load per machine as the real run:

| Machines, build | Load of 45 days | ASOF join of 1, 4, 21 days | Aggregate | Shuffle |
|---|---|---|---|---|
| 16, about 9c1cf67; three runs | 50 s | 1.5 to 2.5; 3.2 to 4.2; 13.7 to 18.5 s | 14.0 to 16.2 s, for half the bytes | 21.7 and 22.7 s, first and last |
| 64, about e900064 | 67 s | 3.6; 3.9; 19.1 s | 23.7 s | 20.0 s |

On 64 machines, eight analysts had a p95 of 4.6 s, and of 6.7 s while three machines were destroyed and an index machine was cut off. The reference of the 21-day join and of the aggregate did not
end in time there. All other answers were equal to it.

I predicted 20 minutes for all steps, 7.5 of them for loading 14 TB at 30 MB/s per machine.

## Limits, and the earlier 22 MB/s

| Probe on all machines at once | Median machine among 16 | Among 64 | Among 984 | All 984 | Busy share of the core | CPU time among 64; 984 |
|---|---|---|---|---|---|---|
| Plain TCP, 4 MiB from random peers | 70 MB/s | 66 | 40.5 | 39.6 GB/s | 0.87 | 13.9; 22.2 ns a byte |
| The store, GETs of 4 MiB | 56 MB/s | 40 | 24.4 | 23.3 GB/s | 0.86 | 20.1; 36.4 ns a byte |
| The store, GETs of 4 KiB | | | | 127,000 a second | 0.98 | 2.2; 4.5 ms without the client |
| Direct reads of block files, which the hosts may cache | 3,508 MB/s | 3,115 | 2,848 | 2,857 GB/s | 0.70 | 0.15; 0.24 ns a byte |

Among 984, 3.7% of the TCP transfers and 5.8% of the large GETs failed, with a timeout of 3 s and no retry.

**The limit is the one core, which pays for the network.** It is not the disks, and not a bandwidth cap, which would have left the cores idle. The earlier comparison with 90 MB/s per core came from two-core machines among 48,
and its CPU time left out steal time. In the aggregate, the median task used 1.6 s of CPU and spent 14.9 s runnable but waiting for its core. Each machine received 486 MB in a median of 18 s, or 27 MB/s, much as at `ee8a928`.

Most of the step from 64 to 984 machines is a fixed cost. Between queries, 40 sampled machines were 25% busy, against 8 to 10% among 64. Without that share, plain TCP costs 15 against 12 ns a byte. In 17 minutes, one machine's
tunnels and virtual devices used 266 CPU seconds, its store node 40 and its launcher node 9. So the fixed cost is probably the overlay's, for the 1,000 paths that `--keep-paths-active` holds open. No run was made without that option.

## Queries

| Query | Seconds | Target | Workers | GB scanned | CPU s | Dollars | Requests | Scan tasks' ends: median, 99%, last |
|---|---|---|---|---|---|---|---|---|
| ASOF join, 1 day | **6.3, 7.1** | 4 | 191 | 14.5 | 146 | 0.033 | 18,421 | 3.3 s, -, 5.6 s |
| 4 days, 12.2 billion rows | **13.8** | 8 | 533 | 51.7 | 657 | 0.15 | 82,170 | 5.2, 9.4, 11.2 s |
| 21 days, 63.8 billion rows | **38.0** | 15 | 1,803 | 268 | 5,253 | 1.30 | 352,065 | 18.9, 28.8, 33.1 s |
| Aggregate, 115.6 billion rows | **28.6** | 12 | 2,000 | 478 | 3,915 | **1.39**, target 0.75 | 510,059 | 19.7, 25.3, 28.1 s |
| Shuffle, 11.6 billion rows | **timeout of 60 s** | 15 | 2,000 | | 8,042 | 2.01 | 359,118 | 7.6, 12.1, 12.5 s |

Dollars, CPU time and requests are the engine's own. The stand-ins' meter needs the same nodes to answer before and after a query, and for the large queries they did not. No request was throttled, and planning took at most 0.53 s.

- **The aggregate** cannot take 12 s here: plain TCP alone needs 12.1 s for its bytes, on the same cores that owe 4 s to the workers. At the store's measured rate the bytes take 20.6 s, and the query took 1.39 times that, against a target of 1.3.
  `ee8a928` took 34.6 s and $1.87 for a similar query, with its broken machines stopped.
- **The joins** of 1 and 4 days leave most machines without a worker, so their tasks are long, and the last ends at 1.7 to 2.1 times the median. In the 21-day join, the final aggregate took 3.8 s for 0.7 s of CPU time, on a busy machine.
- **The shuffle** lost its time in two tails. The relay's median task ended at 20.5 s and its last at 39.2 s, with three backups. The final stage's median task then ended at 40 s, but 9 of its 1,400 tasks were unfinished at the timeout, and the latest attempts had
  started after 52 s. Nine is about the profile's share of slow workers, which would need 35 s for such a task; that is a guess. The failed query's timeline has only about a fifth of the tasks, and its error names an unrelated injected 500.

The five answers equal DuckDB's.

## Eight analysts

Each round has 33 queries on the last day. In the second phase one index machine was cut off for a minute, and three worker machines were destroyed. Both faults were requested in its first seconds, and the status showed
them at its end. Its time limit kept one query from starting. None of the 164 queries failed, and all answers equal DuckDB's.

| p50, p95 in seconds | All | Look-ups of median symbols | Of popular symbols | Joins and studies | Requests throttled |
|---|---|---|---|---|---|
| No injected fault, 66 queries | 1.08, 8.3 | 0.70, 1.8 | 1.8, 4.9 | 6.3, 10.3 | 7% |
| With the faults, 98 queries | 1.04, 10.8 | 0.73, 1.8 | 2.4, 5.4 | 6.4, 11.7 | 6% |

p95 rose 1.30 times, against a target of 1.5.

## The archive: 9.6 of 14 TB

| Step | Result |
|---|---|
| Load 45 days, 1.15 TB | 184 s. All but 7 of the 5,445 items had ended after 111 s, and the last one took another minute |
| Index them | 7.1 s |
| DuckDB's answers to the queries above | About 95 s of all worker machines |
| Extend the data | 20 GB/s, or 21 MB/s per machine instead of the predicted 30. **The deadline ended it at 9.6 TB**; 14 TB needed four more minutes, by extrapolation |
| Index 9.6 TB: 142,967 files, 1.14 trillion rows | 16.9 s, against a target of 60 s for 14 TB |
| One symbol's history | 1.56 s on 53 workers for $0.003, against a target of 3 s. It equals DuckDB's answer |
| One small column | **Stopped at the cost limit after 43 s**, at $5.35 |
| The shuffle again, directly afterwards, with a timeout of 74 s | **Stopped at the cost limit after 66 s**, at $5.21 |

Both archive queries covered the first 292 days, about 7.4 TB, because an item of the next day was still unfinished.

**Small requests overloaded the cluster, and neither the engine nor the store saw it as overload.** The column has about 850,000 chunks of 40 KB. In the query's 43 s no task was reported as committed. It made 4,691 invocations for
2,000 planned workers, and the store counted 2.76 million GETs for 78 GB. The workers had only 2,500 CPU seconds of the 42,000 that the cores had. By the probe, 850,000 small GETs take 7 s. Whether the worker machines or the index
set the pace was not measured: the probe reads 984 objects, whose rows fit the index's cache, and this query over 100,000.

After it, the store named 18 nodes as unreachable, of which 6 were gone, and 169,000 files waited for a move, of which about 3,300 had been made. The store counts a link as busy from 25 MB/s on, and this load moved 2 MB/s, so the longer
ping timeout did not apply. That probably named the other twelve. The repeated shuffle then made 7,148 invocations, about the engine's limit. Its cause was not found.

Three machines were lost during the load and those queries, for an unknown reason. Among 40 sampled machines, available memory fell to 577 MB while the references ran. On nine of the 40, uploads failed with a connection reset
at the machine's own endpoint, probably as it left a node that it took for failed. The loader repeated them.

## Left

The machines could not be had again, so no target that was missed here has a second attempt at this size.

1. Count requests as well as bytes in the store's test for a busy link, and reproduce the small column on 64 machines, with the index machines' load.
2. Find why that scan makes three GETs per chunk, and why workers that only wait for the store are replaced.
3. Back up the late tasks of relays and final aggregates sooner.
4. Compare a run without `--keep-paths-active`, which may return a sixth of each core.
