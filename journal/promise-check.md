# Checking the promises from outside

## Problem

The simulation runs the protocol without SQL operators, sockets, disks or a shortage of CPU, and shares its author's
assumptions. `checks/promises` is the second source of evidence. It was written from the five promises, the user
documentation and `--help`, without reading any Rust source.

## What is promised

| Promise | Source | Checked by |
|---|---|---|
| A result equals a single-machine run, under worker faults | promise 1 | DuckDB over the files of the pinned version |
| A query sees only its pinned version; an old version can be queried | promise 2 | The same, while 4 writers commit |
| Concurrent `table add` loses nothing | `catalog.md` | Each version's files against the upload times |
| A result stays readable without its client, and after a restart | promise 3 | Detached and killed clients; a crash of all nodes |
| Partial output is never a result; a failure leaves no file | promise 3, `cli.md` | The output directory of every command |
| An answer or an explicit error by the deadline | promise 4 | Process times; timeouts of 1 to 4 s |
| A damaged file is named; a deterministic error is reported | `guarantees.md` | Overwritten, deleted and corrupt files; an overflow in one row |
| Client and store agree on the outcome, or the client says that it is unknown | `guarantees.md` | `query`, `cancel`, `result` and `history`; `tests/test_outages.py` |
| Workers stop within 2 s of a cancellation | `guarantees.md` | The launcher's records, on an idle cluster |
| Throttling slows down and never corrupts | promise 5 | `throttled`; `tests/test_throttled.py` |
| `gc` is safe during queries, and leaves no scratch | `guarantees.md` | `gc` every 5 s; a listing of the 64 buckets |
| One node of any role may die, pause, or return with an old or empty disk | `store.md`, `cloud.md` | Node faults throughout the load |
| A corrupt exchange object is an error, never a wrong answer | promise 4 | `tests/test_outages.py`. Of 12 flipped bits and 2 truncations tried once, 11 were errors that named the object, and 3 gave the right answer |
| A late duplicate changes nothing and launches nothing | promise 1 | `tests/test_outages.py` |
| A worker exits at most 3 s after its deadline, or 10 to 30 s without the store; new workers avoid a dead store node | `guarantees.md`, `cloud.md` | `tests/test_outages.py` for the dead node. The run only requires that no worker is left 3 minutes after the last query |
| Pieces of a split backup add up to their task, also with runtime join filters, top-k thresholds and ASOF cells; the ASOF look-back survives faults | `protocol.md`, `asof.md` | Queries on a second catalog of 20 million rows. The summary counts those that committed a split backup |
| Twins and local completion change no answer and leave no scratch | `protocol.md` | Nearly every query of the run has at most 32 workers and small exchanges |
| `--detach` returns once a finisher runs | `cli.md` | `tests/test_outages.py`, with one concurrent worker |
| Data beyond a worker's memory spills or is split | `asof.md`, README | `tests/test_memory_limit.py` |

Not checked here: a 409 without a stored object (the simulation has it), network partitions,
the accuracy of costs, and more than one machine.

## Decisions

- **Record first, verify afterwards.** DuckDB in the recording process would delay the timestamps, and a saved record can be
  altered to show that the verification rejects it. `tests/test_promises.py` makes 16 alterations.
- **A version's files are decoded from its row count.** With concurrent writers, no client knows which files a version has.
  Asking the engine would make it its own reference. One writer per table would avoid the race. So each table has two
  writers, whose files have 101 and 103 rows, and the count from `table versions` has one decomposition.
- **The stop time is measured on an idle cluster,** since the launcher's records do not name the query.
- **The success rate is pessimistic.** Every unprovoked error counts, but only queries that had to return an answer are in
  the denominator.

## Runs

`python -m checks.promises --seed 1`, with tables of 16,000 and 32,000 rows, on a 32-core machine that compilers shared. The
load average was 80 to 630 in the first two runs, and the clouds got about 6 cores.

| Binary | Profile | Queries | Node faults | Wrong | Late | Unprovoked errors | Other violations |
|---|---|---|---|---|---|---|---|
| before 9c35ece | `standard` | 1,700 | | | | | The checker crashed, and the record was lost |
| | `chaos` | 1,100 | 22 | 0 | 3 | 0 | 2, both errors of the checker |
| | `throttled` | 300 | 67 | 0 | 0 | 4 | 0 |
| 9c35ece | `standard` | 1,700 | 37 | 0 | 0 | 0 | 5 slow stops, 1 unknown outcome |
| | `chaos` | 1,100 | 23 | 0 | 0 | 0 | 0 |
| | `throttled` | 300 | 72 | 0 | 0 | 7 | 0 |
| 4bd709a | `standard` | 1,800 | 18 | 0 | 0 | 0 | 0 |
| | `chaos` | 1,150 | 16 | 0 | 0 | 0 | 0 |
| | `throttled` | 150 | 28 | 0 | 0 | 1 | 0 |

The last run took 5 minutes 11 s, at a load average of up to 200. Its one error was a timeout of a 100-worker query. The latest
error came 0.03 s after its timeout, the slowest worker stopped after 1.69 s, and 2,721 results were identical after the restart.

The first two runs allowed the 0.6 s of lateness that was documented at first; the limit is now 0.25 s. `throttled` completes about 22 queries
a minute and made the run last 14 minutes, so the default counts are now 1,800, 1,150 and 150.

## Findings

1. **The client exited after its deadline.** With timeouts of 1 to 4 s, 14 of 26 clients were late, by up to 0.72 s, although
   the timeout had been decided in time. Every step of the client is now bounded by the deadline. Afterwards the latest exit
   was 0.18 s after the timeout, counted from the start of the process.
2. **Workers were bound to one store node.** With that node down, queries succeeded through backups, but 46 workers could see
   no outcome and ran until 20 s after their deadline. In the lost `standard` run some were still counted 3 minutes later,
   which was not reproduced. New workers now get a live node, and the others give up: at 4bd709a none was left after 8 s.
3. **Stopping had no margin.** The last worker exited 1.5 to 1.75 s after a cancellation, and up to 2.72 s under load.
   This is unchanged at 4bd709a: the limit holds while workers get CPU time, with 0.3 s to spare.
4. **`--detach` did not retry a broken invoke,** so one paused launcher node failed two queries. It now waits until a
   worker runs the query. None of the 387 detached queries failed at 4bd709a.
5. **Windows and ASOF joins over wide rows passed the memory limit.** With a 64-character string and 90% of the rows on one
   key, workers were killed on every attempt, at 256 MB with 4 million rows, and for windows also at 1,769 MB with 20 million.
   At 4bd709a all 14 cases pass at 256 MB. The ASOF join needs 30 to 55 s, and the other cases peak at 181 MB or less.
6. **Detached queries starve under `throttled`.** Of 14 that no client waited for, 3 timed out, against 0 of 187 attached
   ones. That is an explicit error, which promise 5 allows, and is now documented. At 4bd709a none of 6 did, too few to show a gain.

## Errors of the checker

- It restarted a node as soon as `/proc` showed a zombie. The other threads still held the port, so the node stayed down.
  That accident exposed finding 2. It now waits on a pidfd.
- It ran `gc` in one catalog and expected the scratch of all catalogs to be empty. It now runs `gc` in each.
- It rejected "the outcome is unknown" 0.4 s after an index node was killed, which is the documented report. That report is
  now accepted while an index or store node is down and for 2 s after, and at no other time.
- It signalled nodes by pid, also those that it had killed before, whose pid the kernel can reuse. It now holds pidfds.
- The test of a dead store node began its queries within the documented second of detection, and failed on two cores. It now
  begins them after 5 s, and still allows no failed worker.
- `table versions` lists 20 versions by default, which looked like 28 lost commits.

## A shorter stop after a cancellation

The last workers exit 1.5 to 1.75 s after a cancellation, because a finisher deletes scratch a second time 1.2 s after the
first. With 0.8 s the simulation's cancellation test found heartbeats left in scratch, since a worker writes until its next
poll for the outcome, up to 1 s later. The delay stays. Polling more often would break the request budget of a wide exchange.

## Review of the changed tests

| Test | Change | Assessment |
|---|---|---|
| Corrupt exchange object | Longer producers; an attached client | It no longer read the stored outcome with `coldq result`. That is back |
| Reported cost | A median for a sum, no backups, and the short query out of the default run | Weaker. It compares sums again, and the short query runs by default without twins (0.96 to 1.05 in 40 runs). With twins it is 0.99 to 1.13 on two busy cores, where too many reads are projected, so that case stays marked `slow`. Only the simulation covers the cost of backups |
| The simulation waits for requests in flight before `gc` | | As strict: `gc` must still remove everything, and a late write now counts as a leak |
| Pruning of a materialized table | 2 workers for 8 | The edit had also narrowed the test of page skipping, which is restored. Both widths now have a bound |

"Outcome unknown" was accepted for as long as an index or store node was down. The store serves every key again after a
failover, so it is now accepted only within 3 s of a pause or kill. No run below violated that.

## The check after twins, local completion and batched proposals

Reading the runtime's and the store's changes against the commit protocol found no lost or doubled row. It found a gap in the
check: a task is split only if it is estimated at 0.5 s, so no backup on 32,000 rows had ever been split. Hence the second catalog.

Two faults were fixed. `--detach` blocked with one concurrent worker (see `launch.md`). And the first `cloud status` after a
restart called a node unreachable. Killing a process does not reproduce that, since the kernel closes its connections; unit tests
reset a connection at its next use, and read-only calls are now repeated once.

All runs shared a 32-core machine. No run had a wrong answer, a missed deadline, a disagreement on an outcome or scratch after `gc`.

| Commit | Seed | Cores | Profile | Queries | With a split backup | Node faults | Timeouts |
|---|---|---|---|---|---|---|---|
| 40fd5d8 and those two fixes | 12 | Any, for all three | `standard` | 1,944 | 1 | 19 | 0 |
| | | | `chaos` | 1,242 | 11 | 11 | 0 |
| | | | `throttled` | 162 | 1 | 26 | 0 |
| 5cde9d1, `--queries 50 --archive-share 12` | 13 | 12 | `chaos` | 650 | 81 | 10 | 0 |
| 737b6fe | 14 | 12, for all three | `standard` | 1,944 | 18 | 34 | 4 |
| | | | `chaos` | 1,242 | 18 | 26 | 9 |
| | | | `throttled` | 162 | 2 | 36 | 2 |
| 737b6fe | 14 | 12 | `standard` | 1,944 | 3 | 17 | 0 |

**The run of all three profiles at 737b6fe failed:** `standard` had 99.76% success, where 99.9% is required. The load average
was 190. Of the 15 timeouts, 14 were the two heaviest queries on the second catalog. Their attempts that did finish in that period
had 2 to 6% of a core (for example 0.9 s of CPU in 48 s), and each killed launcher node made them start again. A worker's compute
thread runs 15 nice levels below the clients and the store, so it starves first. The same seed and binary
passed under `standard` alone on those cores, with a slowest query of 10.7 s; an earlier try of that was stopped after 270 s,
without a record. Whether the compute thread's 5 extra nice levels made the starvation worse was not measured.

Also at 737b6fe, `coldq cloud check-store` ran three times for 90 s under `standard`, whose latency makes the index wait between
batches of proposals. With 142 faults of index nodes, all 88,000 events were linearizable. The simulation kept every promise in 30,000
schedules from seed 700,000. Results and a store directory written at 7c5d615 were readable at 40fd5d8.
