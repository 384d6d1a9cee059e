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
| Client and store agree on the outcome, or the client says that it is unknown | `guarantees.md` | `query`, `cancel`, `result` and `history`; `tests/faults/test_outages.py` |
| Workers stop within 2 s of a cancellation | `guarantees.md` | The launcher's records, on an idle cluster |
| Throttling slows down and never corrupts | promise 5 | `throttled`; `tests/faults/test_throttled.py` |
| `gc` is safe during queries, and leaves no scratch | `guarantees.md` | `gc` every 5 s; a listing of the 64 buckets |
| One node of any role may die, pause, or return with an old or empty disk | `store.md`, `cloud.md` | Node faults throughout the load |
| A corrupt exchange object is an error, never a wrong answer | promise 4 | `tests/faults/test_outages.py`. Of 12 flipped bits and 2 truncations tried once, 11 were errors that named the object, and 3 gave the right answer |
| A late duplicate changes nothing and launches nothing | promise 1 | `tests/faults/test_outages.py` |
| A worker exits at most 3 s after its deadline, or 10 to 30 s without the store; new workers avoid a dead store node | `guarantees.md`, `cloud.md` | `tests/faults/test_outages.py` for the dead node. The run only requires that no worker is left 3 minutes after the last query |
| Pieces of a split backup add up to their task, also with runtime join filters, top-k thresholds and ASOF cells; the ASOF look-back survives faults | `protocol.md`, `asof.md` | Queries on a second catalog of 20 million rows. The summary counts those that committed a split backup |
| Twins and local completion change no answer and leave no scratch | `protocol.md` | Nearly every query of the run has at most 32 workers and small exchanges |
| `--detach` returns once a finisher runs | `cli.md` | `tests/faults/test_outages.py`, with one concurrent worker |
| Data beyond a worker's memory spills or is split | `asof.md`, README | `tests/resources/test_memory_limit.py` |

Not checked here: a 409 without a stored object (the simulation has it), network partitions,
the accuracy of costs, and more than one machine.

## Decisions

- **Record first, verify afterwards.** DuckDB in the recording process would delay the timestamps, and a saved record can be
  altered to show that the verification rejects it. `tests/faults/test_promises.py` makes 18 alterations.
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

## The check after decisions, helpers, pruned joins, erasure coding and table writes

| Further promise | Source | Checked by |
|---|---|---|
| Decisions, pruned scans and helpers change no answer | `protocol.md`, `architecture.md` | Four new queries on the second catalog. `--stats` of attached queries gives the counts |
| A written table gets all rows once or none; concurrent insertions all succeed | `tables.md` | Two clients run `INSERT` and `CREATE TABLE AS` during `gc`, and a fifth get a SIGKILL. Checksums are read after the restart |
| Erasure-coded files survive a lost or old disk | `store.md` | `--nodes 12`, where the second catalog has 17 coded blocks |
| A restarted index node waits for both peers | `store.md` | `--index-outages`: a restart while a peer is paused for 4 s |

Not checked: `COPY`, `table optimize`, `CREATE OR REPLACE`, several lost store nodes at once, partitions, and a cloud on several machines.

All runs are of f2040c2, once each, alone on an 8-core virtual machine. Seed 22 has the default options. Seed 23 has `--nodes 12
--index-outages --archive-share 2 --analysts 4`, and a third of its total as `--queries`. Seed 25 has `--queries 10 --archive-share 30 --analysts 3`.

| Seed | Profile | Queries | Node faults | With a decision | Pruned | Split | Table writes | Timeouts |
|---|---|---|---|---|---|---|---|---|
| 22 | `standard` | 1,944 | 29 | 185 | 30 | 2 | 154 | 0 |
| | `chaos` | 1,242 | 26 | 110 | 13 | 0 | 100 | 1 |
| | `throttled` | 162 | 22 | 16 | 1 | 1 | 100 | 1 |
| | `reused` | 1,944 | 19 | 193 | 31 | 0 | 136 | 0 |
| 23 | `standard` | 180 | 7 | 24 | 23 | 6 | 49 | 0 |
| | `chaos` | 120 | 8 | 19 | 18 | 3 | 38 | 0 |
| | `throttled` | 45 | 4 | 2 | 3 | 0 | 21 | 0 |
| | `reused` | 180 | 7 | 28 | 24 | 4 | 41 | 0 |
| 25 | `chaos` | 310 | 19 | 45 | 51 | 17 | 140 | 0 |

No run had a violation, and all 5,522 answers were right. The latest error came 0.14 s after its timeout. Of 84 writes whose client
was killed, 5 were stored whole and 79 not at all. `cloud status` named the wait in all 7 index outages. The evidence is thin for
splits, which are rare on a saturated machine, and for erasure coding, which met 6 faults of store nodes and none under `chaos`.

1. **Two detached queries that no client waited for timed out.** In both, a launcher node was killed 4 to 6 s after the submission.
   That fits the documented loss of all coordinators, but the record does not prove it. If it is the cause, one machine
   can hold every live coordinator.
2. **A slow store can also make the outcome unknown.** The case in `limits-and-reuse.md` keeps promise 4: it is an explicit error, and
   no missed deadline was reported. It contradicted `guarantees.md`, which named only an unreachable store. A timeout of 1 s leaves the commit about
   0.4 s, which is the profile's p99.99 for a PUT. The document is corrected, and the check still rejects this report outside a
   failover. It did not recur in the 114 short timeouts above, nor in 200 timeouts of 1 s each under `reused` and `chaos`
   without node faults, on 32 cores at a load average of 70.
3. **The reported cost of a 40-worker ASOF join was 18% low** (0.78 to 0.88 of the metered cost in five runs). It is the fourth query of
   the cost test below; the other four were at 1.01 to 1.05. Conditions: `fault-free`, scaled plans, a load average of 100, and a
   build from shortly before f2040c2. The cause is not known.

Eight trial runs of earlier builds (seeds 20 and 21, 1,420 queries) had no wrong answer. One failed under `throttled`, with four scratch
objects after `gc`. That was an error of the checker: they belonged to a killed write without an outcome, whose deadline had not
passed, and a later `gc` removed them. The checker now waits for those outcomes, as for other killed clients. Two of the new queries
were rewritten after seed 20, because one was not pruned and the other rarely split.

### Review of the tests changed since ee8a928

| Test | Change | Assessment |
|---|---|---|
| Reported cost, command line | One sum over five queries, with the default policy, instead of a bound for each query | **Weaker.** It covers twins and backups now, but the sum of finding 3 is 0.92 and passes. It needs a bound for each query again |
| Worker at half speed | Also bounds the tail, and requires resumed pieces | Stricter: the seeds, workload and 14 s limit are the same |
| Random schedules | Counts schedules that started a piece, not those that stored one | That count is slightly weaker. Those of resumed pieces and decisions are new |
| Statistics under `chaos`; progress | Allow for the decision stage | As strict |
| The store's `wait_until_healthy` | Also waits until no node is impaired | Stricter on recovery, but the next fault no longer meets a node that is still impaired |
| `checks/promises` | Every query with `--workers` gets the scaled cost model | The same limits, and more exchanges. The default model's plans are no longer checked here |

`test_outages.py`, `test_throttled.py`, `test_recovery.py` and the simulation's cost test are unchanged.

## The check after the invocation bound, commit lists and version retention

| Further promise | Source | Checked by |
|---|---|---|
| The cost passes its limit by about 2 s of spending, or 10 s under overload | `guarantees.md` | A 40-worker query with a limit of $0.02, against the meters; again with all store nodes paused for 2 s of every 2.2 s |
| At most 3.5 W + 133 invocations | `guarantees.md` | The launcher's count for those two queries |
| Commit lists, shared relays, early decisions and fewer heartbeats change no answer | `protocol.md` | Queries on 33 to 64 workers. A third are a window that reads one exchange in two stages |
| `table add` commits all files | `catalog.md` | 300 files with 12,288 row groups, whose manifests need a second query, then a filtered checksum |
| `COPY` repeats no row; `table optimize` changes none | `tables.md` | The exported files; checksums during the writes and after the restart |
| `gc --version-retention` deletes no file of the latest version | `tables.md` | Retentions of 0 and 10 s after every write, beside a reader and the other writer |
| A node that reaches only some peers costs only time | `store.md`, `cloud.md` | `--partitions`: for 12 s, one node's connections to two peers get no response |

Unlike the rest of the check, the widths and file sizes were chosen from thresholds in the engine's source.

Not checked: everything in `lake.md`, `CREATE OR REPLACE`, `table refresh`, an interrupted `gc`, several lost store nodes, several
machines, more than 100 workers, and unsynced writes, since the nodes' directories were in memory. A partition cuts one direction,
and begins with a restart. The invocation bound was never approached: 52 of 273. Launching during planning was not built.

### What the checker could have hidden

Commit 801f6f2, by the engine's authors, added `COPY`, `table optimize` and default-model plans, and relaxed no limit. A fifth of the
archive queries lost their narrow width, which can make splits rarer. Running `coldq result` on a killed client's write before `gc`
hides no lost or doubled row, because only the client commits the version. It does mean that `gc` alone is not shown to clear that
scratch. These gaps were older, and are closed:

- A write that failed and was stored anyway passed. A user who repeats it would double its rows.
- A writer that aborted, or hung until the checker killed it, counted as a planned kill. A panic counted as an error.
- Writes had no deadline, and the errors of `gc` and `table add` were not examined.
- Written tables were read only at the end, so a version with missing or doubled rows could be superseded unseen.

Writes still have no required success rate. Their failures are printed, and finding 2 came from reading them.

### Runs

Each ran once, at 0c74dba, on 12 cores of a 32-core AMD EPYC that also ran other tests. Three ran side by side, at a load average of
22 to 228. All have `--partitions`. Seed 41 has `--queries 600 --analysts 8`, under `chaos` 500 and 10, and under `throttled` the
defaults. Seed 42 has `--queries 10 --analysts 4 --archive-share 16 --wide-share 4 --nodes 12 --index-outages`.

| Seed | Profile | Queries | Node faults | Default model | Over 32 consumers | Split | Table writes | Timeouts | Cost over limit: normal, stalled |
|---|---|---|---|---|---|---|---|---|---|
| 41 | `standard` | 672 | 19 | 130 | 6 | 6 | 98 | **1** | 1.09, 1.13 |
| | `chaos` | 560 | 15 | 133 | 7 | 4 | 78 | 0 | 1.25, 1.24 |
| | `throttled` | 168 | 34 | 36 | 2 | 1 | 94 | 1 | 0.64, 0.55 |
| | `reused` | 672 | 11 | 140 | 5 | 3 | 75 | 0 | 1.16, 1.14 |
| 42 | `chaos` | 211 | 15 | 44 | 19 | 8 | 81 | 0 | 1.36, 1.23 |

All 2,059 answers were right, and identical after the restart. No error came after its deadline, and workers stopped within 1.56 s of a
cancellation. The runs had 22 partitions, 38 additions of the fragmented table, 90 exports and 52 optimizations. Retention deleted 210 files.
Of 409 reads during the writes, 406 were right, and 3 named a file that retention had deleted, as documented. Six optimizations
failed because the table had changed, each during another optimization.

1. **`standard` failed its success rate: 99.83%, where 99.9% is required.** The archive's heaviest query timed out on two workers at a
   load average of 175 to 200. Its one finished task got 1.1 s of CPU in 10.8 s, and a launcher node was killed after 26 and 52 s. That
   resembles the starvation at 737b6fe. The run was not repeated, so this commit has no passing run under `standard`.
2. **An `INSERT` whose version expires reports corruption.** Twice, `table optimize` and then `gc --version-retention 0s` ended while an
   insertion ran. It failed with "a catalog record is corrupt: ... write.json is missing", and stored nothing. `tables.md` allows a failure
   with so short a retention, but the message names the wrong cause.
3. **Under `throttled`, the cost limit stops a query far too early,** at 55 to 64% of the limit, where the document allowed 80%. Only 20
   of the 40 workers ran. The estimate probably counts the refused ones. The check bounds only the excess; the document now has the figure.
4. **The client gave up committing a cost-limit failure after 5 s.** At 7abc835 with seed 32, it called the outcome unknown 104 s before its
   deadline, while the store was stalled. It now tries until the deadline (a3af7ac), and none of the five stalled probes above repeated that.

That was the only violation that the check reported in nine trial runs of 7abc835 (seeds 31 to 33, 857 queries). Seed 31 predates the additions above.

### Review of the store's changed tests

| Test | Change | Assessment |
|---|---|---|
| A partly cut-off node | Writes only after the node has found all six broken links | **Weaker.** The timing changed and the store did not. A node that is already named impaired can still get a shard, as the last spare, and no write of this test meets that interval now. The assertions are unchanged |
| `wait_until_healthy` | No longer waits until no node is avoided | Stricter: the next fault meets stale views again |

## The repeat after the last fixes

Each profile ran once on a release build of 92f14af, with seed 41 and the options above, unshortened. The three shared the same 12 cores,
half of the documented 8 for each profile. The machine's load average was 13 to 327.

| Profile | Queries | Node faults | Table writes | Timeouts | Success | Required | Verdict |
|---|---|---|---|---|---|---|---|
| `standard` | 672 | 23 | 114 | 4 | 99.31% | 99.9% | **Fails** |
| `reused` | 672 | 23 | 124 | 4 | 99.32% | 99.9% | **Fails** |
| `chaos` | 560 | 20 | 94 | 4 | 99.15% | 99% | Passes |

The two success rates were the only violations. All 1,680 answers were right, and no error came after its deadline. One `INSERT` reported
the new message for an expired version, which closes finding 2.

All 12 timeouts were two heavy aggregates on the archive, 11 of them on one to three workers. The query that failed at 0c74dba failed again.
Eight name a launch error, as after the loss of a launcher node. CPU starvation is the likely cause, since `reused` replaced the lighter `throttled` beside
the other two.

To tell starvation from a defect in recovery, `standard` then ran once more with the same build, seed and options, alone on those 12 cores. None of its 672 queries failed,
and the slowest took 10.9 s. That supports starvation. It does not replace the verdicts above: the conditions differ, and the run was not independent of the engine's authors.

### Review of 92f14af

The test of a partly cut-off node writes again before it waits for the broken links, and reads those objects after the node is destroyed.
That restores the check of availability and durability. **Placement is still checked less than originally:** the early writes may leave any
number of files on the impaired node, and the required repair count omits them. Nothing ensures that a link is still undiscovered during those writes.
The store is unchanged, and `store.md` was relaxed to match it. Its new sentence omitted late writes and too few healthy nodes, and is corrected.

## The check after the fixes for overload

Two runs, each of three profiles on the same 12 cores beside other jobs, with seed 41 and the options above. Both builds had `opt-level = 1`, so they needed more CPU time than the earlier ones.

| Commit | Load average | Profile | Node faults | Timeouts | Violations |
|---|---|---|---|---|---|
| c1c2bdc | 78 to 762 | `standard` | 23 | 0 | None; the slowest query took 58 s |
| | | `reused` | 23 | 0 | One unknown outcome |
| | | `chaos` | 21 | 1 | Two workers without an exit time |
| 50d3773 | 90 to 1,123 | `standard` | 33 | 1 | Success rate; one error 0.1 s beyond its limit |
| | | `reused` | 34 | 1 | Success rate; one unknown outcome |
| | | `chaos` | 30 | 0 | One unknown outcome |

No answer was wrong in the 3,808 queries. There were 3 timeouts, against 12 in the 1,904 queries of 92f14af.

- The workers without an exit time were an error of the check: the platform's duplicates, spawned between the probe's last two listings. The probe now waits for them, which is why the check was repeated.
- The timeout under `chaos` had a killed client and no committed task. The other two were heavy aggregates, whose errors name a launcher's closed connection.
- **The unknown outcomes are new.** Each had a timeout of 1 s, which leaves 0.4 s for the commit. The workers' higher priority slows that commit on a saturated
  machine: see [bugs/workers-starved-by-nice-level.md](bugs/workers-starved-by-nice-level.md).

## The workload and its checks, at 0fd4ad3

Each profile gets a cloud of three nodes of each role. The seed fixes the data, the queries and the faults, but not the timing.

| At the same time | Does |
|---|---|
| 4 to 20 analysts | Aggregates, joins, ASOF joins, windows and sorts on 1 to 100 workers and 1 to 3 exchange levels, a quarter on old versions. Some detach, are killed, press Ctrl-C, cancel, set a timeout of 1 to 4 s, overflow, or read a damaged file |
| The same analysts, in 7% of the queries | Pruned joins, top-k, and ASOF joins that look back over days, on 20 million rows. These tasks are long enough to be split |
| The same analysts, in 2% each | Queries on 33 to 64 workers; `table add` of a table with 12,288 row groups, and a query on it |
| 4 writers, and `coldq gc` | Upload a file and run `table add` every 6 s, two on each table; collect every 5 s |
| 2 table writers and a reader | `INSERT`, `CREATE TABLE AS`, `COPY` and `table optimize`, each followed by `table refresh` or `CREATE OR REPLACE`, and by `gc --version-retention` of 0 or 10 s. A third read CSV files. Some clients are killed or interrupted |
| A vendor's table and a reader | Each day is delivered, sorted, delivered again, sorted, promoted and deleted; `table restore` then undoes a wrong delivery. Some commands are killed, and each must succeed within 10 attempts |
| 2 lake writers and 2 readers | Append to and delete from a Delta Lake and an Iceberg table, each followed by `table refresh` or `table add`; query them by name and by URL |
| Node faults, one at a time | Kill, pause, wipe or restore an old disk of an index, store or launcher node, for 0.5 to 8 s. `--partitions` also cuts it off from two peers for 12 s |

Then all nodes are killed at once and restarted, and every outcome is read again. The run fails unless:

- Every delivered result equals DuckDB's at the pinned version, and is identical after the restart.
- No confirmed version or file is lost, and a query pins at least the last version confirmed before its start.
- A confirmed table write is stored exactly once, a failed one not at all, and that of a killed client either way. Readers see whole writes. `table optimize` sorts the rows, and changes none.
- A confirmed `COPY` has every row once, a failed one leaves no file, and one whose client was killed is complete or unreadable.
- A query on a lake table or the vendor's shows one whole snapshot, and none older than the last one confirmed before its start.
- The client, `cancel`, `result` and `history` report the same outcome. A failure names its cause and leaves no file.
- A client calls the outcome unknown only within 3 s of the loss of an index or store node, or of an index outage.
- An error comes within 0.25 s of the deadline, counted from the start of the process. Workers exit within 2 s of a cancellation.
- A query that runs alone keeps the bound on invocations, and is stopped between 95% of its cost limit and 2 s of spending above it. With a stalled store, `chaos` or `throttled`, the bounds are 80% and 10 s.
- Scratch is empty after `gc`, and 99.9% of the queries succeed under `standard` and 99% under `chaos`.

`--archive-share 30` gives more split tasks, `--wide-share 0.2` more wide stages, and `--default-cost-model-share 1` only the plans that users get
(by default a fifth of the queries). `--nodes 12 --index-outages` adds erasure coding and takes two index nodes down.

The time limits and success rates need about 8 free cores for each profile, and runs on saturated cores have missed them. In this run of b9795bb, one
profile at a time had 8 cores of a 32-core AMD EPYC whose other cores were busy. All have `--seed 41 --partitions`, and none had the lake tables.

| Profile | Options | Queries | Node faults | Table writes | Wrong answers | Success | Violations |
|---|---|---|---|---|---|---|---|
| `standard` | `--queries 600 --analysts 8` | 672 | 13 | 59 | 0 | 100% | 0 |
| `reused` | The same | 672 | 9 | 54 | 0 | 100% | 0 |
| `chaos` | The same | 672 | 11 | 64 | 0 | 100% | 0 |
| `throttled` | | 168 | 29 | 73 | 0 | 100% | 0 |

A run of 016e5ec under `standard`, with the same options and 47 commits to the lake tables, also had no failed query and no violation.

Only 8 of these queries are known to have split a task.

The simulation's `check --runs 1000 --bug NAME` shows that it detects violations. At 737b6fe, 30,000 further seeds passed without a bug.
The injected bugs sit between the runtime and its store client, so the product has no switch for them.

| `--bug` | Violation | Of 1,000 schedules, fail |
|---|---|---|
| `unconditional-commit` | Commits without `If-None-Match` | 284 |
| `lost-commit-taken-as-won` | Reuses its own output after a 412 | 69 |
| `conflict-taken-as-won` | Takes a 409 for success | 136 |
| `attempt-id-from-payload` | Duplicates share their object names | 10 |

The simulation does not run SQL operators. `measure --machines N --congestion-ms N` shares cores and delays store requests.

## Transactions, division and waves

The check had no statement that removes rows. Now two writers run transactions and deletions on a table with a materialized view, beside `optimize`, refreshes and `gc`.
Each transaction appends its token to a log at the next position, so a read shows whether the history is serial, and which rows must exist.

`python -m checks.promises --seed 41 --queries 600 --analysts 8 --partitions --profiles standard reused chaos`, release builds, 672 queries for each profile, on 32 cores that other work
kept at a load of 110 to 450:

| Commit | Success rate under `standard`, `reused`, `chaos` | Required | Other violations |
|---|---|---|---|
| 5809f554, without transactions | **0.983, 0.988, 0.986** | 0.999, 0.999, 0.99 | None |
| e8b683ce, with 203 transactions and 88 deletions | **0.993, 0.991, 0.988** | The same | None |

All 41 failures were explicit timeouts at 60 s, and 39 were long queries on one to three workers. The load may explain those, but b02f623c passed the first two profiles on a loaded machine, and no run had idle cores.
The other two, at 5809f554, are unexplained. In one, a join of 8 CPU seconds stayed at 57 of 58 tasks until its deadline, during a launcher's restart and another's partition.

### The join that stayed at 57 of 58 tasks

**The cause is not established.** The logs have no line of this query, and its statistics have no timeline. What follows is from those statistics, its error and the code; nothing was reproduced.

| Seconds from its start | Event |
|---|---|
| -4 | Store node 0 is killed |
| 10 | Launcher node 0 is killed |
| 19 to 31 | Launcher node 1 is partitioned. The last launch error is "launcher node 1 was lost while it ran the worker" |
| 42.3 | A task of stage 0 finishes, the last to do so. The decision for the relays follows after 38 ms |
| 42.6 to 47.4 | 14 of 18 tasks of each of two relay stages run |
| 55 | The timeout is committed |

The 57 tasks took 5.4 s on average and 9.1 s at most, although the whole query used 7.8 CPU seconds. So they mostly waited, and the attempt that finished at 42.3 s began after 33 s.
At least two tasks were therefore recovered late, and the relays waited for the last one for 12 s, not for 55.
No throttled request is reported, and 58 tasks fit one wave. The query made 90 invocations of the 337 that its bound allows, but one kind of permit may have been used up.

The likeliest explanation is that slow requests postponed the verdict on workers that the two launcher faults had killed:

- A parent and a consumer both add `compute_congestion_margin` to each timeout: five times what the slowest recent read took beyond 0.4 s. One read of 3 s adds 13 s, and there is no upper limit.
- A parent multiplies that by eight if over an eighth of its children are late, and each launcher ran about a third of the workers. `CERTAIN_SILENCE` does not shorten this: it waives the permit, but needs the verdict first.
- A consumer runs a late task whose owner looks healthy only if such tasks typically take at most 0.6 s.

Those margins exist in 75e2dba too. Division is not ruled out: a worker that waits for a lost helper keeps a healthy lease.
To tell the two apart, repeat these faults with `RUST_LOG=coldq_runtime=debug`, or simulate reads of 3 s with the loss of a third of the workers.

## The same check on an idle machine

`python -m checks.promises --seed 41 --queries 600 --analysts 8 --partitions --profiles standard reused chaos`, with a release build of 853ce49b, on 32 otherwise idle cores, one run:
each profile had 672 queries, none failed, and no promise was violated. The slowest took 6.6, 11.7 and 7.7 s. So the timeouts above probably came from the machine's load of 110 to 450.
That does not explain query 656, and the check has not been repeated on 12 cores beside 20 busy ones.

## On 12 cores beside 20 busy ones

The same command, with release builds, one run each. The machine's load average was 60 to 300.

| Build | Timeouts under `standard`, `reused`, `chaos` | Slowest queries | Verdict |
|---|---|---|---|
| 1bd77706 | 7, 5, 3 | 59 s | **Fails** the first two success rates |
| Without the compute thread's nice levels, and with [the changes for tails](stage-tails.md) | 0, 0, 0 | 37, 35 and 25 s | Passes |

The timeouts were archive queries on one to three workers. One had 1.7 CPU seconds in 55 s. In bursts, over 100 threads were runnable on the 12 cores, and compute threads ran 5 to 12 nice levels below the clients
and the nodes. Five of those levels were the worker's own, and [had no measured gain](launch.md#2000-workers-on-32-cores). They are gone. The two changes were not run separately.

The second build also ran `--seed 41 --partitions --profiles throttled`, without a violation. One of its 168 queries, on 100 workers, timed out.
[A bound on detection](bugs/lost-workers-after-slow-reads.md) addresses the join above.

## The independent repeat at d956f4bd

The check was unchanged, and was run by a model that wrote none of the code. A release build had 12 of 32 Xeon cores. Each row ran once, as
`python -m checks.promises --seed SEED --partitions --profiles PROFILES`, with `--queries 600 --analysts 8` except under `throttled`.
"Three" is `standard reused chaos`, which run at the same time.

| Seed | Profiles | Use of the other 20 cores | Queries | Node faults | Table writes | Transactions, deletions | Timeouts | Slowest attached query | Violations |
|---|---|---|---|---|---|---|---|---|---|
| 41 | Three | 15% | 2,016 | 41 | 190 | 137, 60 | 1, under `chaos` | 41 s | 0 |
| 41 | Three | 61% | 2,016 | 42 | 190 | 139, 61 | 1, under `chaos` | 46 s | 0 |
| 977 | `throttled` | 97% | 168 | 13 | 56 | 32, 21 | 0 | 30 s | 0 |
| 977 | Three | 47% | 2,016 | 47 | 190 | 110, 76 | 0 | 54 s | 0 |

**All pass, but only `throttled` had 20 busy cores beside it.** The first row was repeated for that reason. The 12 cores were saturated for about
200 s of each run of three profiles, and the slowest success was within about 1 s of the timeout's commit at 55 s. So the success rates have little margin on 12 cores.
fc73f04f and 0796fd95, which change the grammar of `CREATE VIEW` and an error message, are later than this build.

Both timeouts were query 647, for a success rate of 99.82% where 99% is required. It is the `levenshtein` aggregate with `--workers 3`, whose 13 CPU seconds are nearly all in one task.
In the second run it reported 7.8 CPU seconds in 348 worker seconds and 11 invocations, during four node faults. In a successful query of the same SQL, one piece
had 2.5 s of CPU time and waited 18 s for a core. CPU starvation is therefore the likely cause. The query is detached and has no timeline, and it passed in the section above,
so a1932478, which divides fewer tasks that wait for a core, is not ruled out.

The sequences ran on four cores that were shared with other work:

| Command | Comparisons | Killed clients | Result |
|---|---|---|---|
| `python -m checks.catalogs --first-seed 91000 --sequences 24` | 1,397 | 116 | No violation |
| `python -m checks.tables --first-seed 92000 --sequences 24` | 757 | 49 | No violation |
| The five sequences of [table parts](table-parts.md), with and without `table optimize` | 10 | 0 | Six tables equal their files. Four refreshes are refused, and name `--missing-files drop` |
| The same with `--missing-files drop` | 10 | 0 | All tables equal their files |

### What `checks/promises` covers

| Promise | Checked under node faults | Not checked by it |
|---|---|---|
| 1. A single-machine result | Every delivered answer against DuckDB | Over 100 workers. Only 54 of the 6,216 queries are known to have divided a task |
| 2. One version | The pinned version, old versions, overwritten and deleted files, lake snapshots | Versioned buckets; one version of each attached catalog |
| 3. A saved result | Killed and detached clients, no partial file, identical rows after a crash of all nodes | Power loss; `result --delete` and `--result-retention`; the watchdog's delays |
| 4. An answer or an error in time | Deadlines, causes, one outcome, stopped workers after a cancellation | The numbers of attempts; workers' exit 3 s after the deadline or without a store; download timeouts; deadlines of transactions and `DELETE` |
| 5. Throttling | Answers and deadlines under `throttled` | No success rate is required, so a deadlock would pass as an explicit timeout |
| Scratch and cost | Empty scratch after `gc`; the cost limit and the invocation bound of a query that runs alone | Empty scratch without `gc`; the accuracy of the reported cost; the bounds for helpers and waves |
| Versions | Concurrent writers, serial transactions, atomic `DELETE`, a materialized view against its query, `optimize`, `promote`, `restore`, `gc --version-retention` | `ATTACH` and `--catalog`; authors and parameters in the history; backups, mixed histories and `table recover`; `REFRESH MATERIALIZED VIEW` as a statement; restoring a view |

The success rates count only the analysts' queries. Writes need an explicit error and the right effect: 174 of the 418 transactions failed, and the 53 of the first row were all conflicts.
`checks.catalogs` covers `ATTACH` with killed and paused clients, on one node without node faults. `tests/catalog/` covers backups and mixed histories. No run used several machines or AWS.

### Review of the fault tests that changed from 1bd77706 to ae80399a

No seed or time limit changed.

| Test | Change | Assessment |
|---|---|---|
| Four client tests of timeouts | `--workers 2` instead of 480 busy workers | **A lighter workload,** with the same faults and assertions. The two timeline tests required more than the known issues promise. With 480 workers on the 12 cores, three of the four passed 9 of 9 times at d956f4bd and 8 of 9 at 1bd77706, alternately, so the change hides no regression there |
| Ctrl-C before the editor has read it | Waits for the editor's echo | **Narrower.** The assertions are the same, and the interleaving that failed no longer occurs |
| Cancellation through Flight SQL | Accepts any `ArrowException` or `OSError` too | **Slightly looser.** The stored status must still be `cancelled` |
| Random statements in two catalogs, which is new | a1896561 counts comparisons instead of writes to the attached catalog | **Looser than its first version.** It can pass without such a write after the setup. The model is the same |
| A watchdog that starts late, an expected failure | Tries two more task durations after the first | Stricter once the issue is fixed. Until then any of the three satisfies it |
| The contention margin; the pieces of a waiting task | New expected values | As exact. They follow deliberate changes of the policy, and the first tests both sides of its threshold |
| The scaled executor | Counts a scan's exchange input in one piece | Affects only the new scenario `tail-chain` |
| Index recovery, failure detection, `gc` of attached catalogs | New tests | Stricter. The two new detection tests were not run on the old code |
| `schedules.rs`, since 5787e7ef | Adds 600 schedules with forced division | Stricter. The 3,000 schedules keep their seeds, generator and thresholds |
| `format_upgrade.rs` | None since 5787e7ef; two new tests since 75e2dba | Stricter. f646bda9 dropped the restart and the lost nodes from the first of them, and 0fd4ad36 restored both |

The race that `test_client_that_resumes…` was suspected of did not appear when the client was stopped across the timeout's due time: it sent its commit in six of six runs. Planning for over 3 s on an overloaded machine would
also give that test's failure. The test is unchanged.
