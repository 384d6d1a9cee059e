# Tasks in waves

**Problem.** A stage's task count was its worker count, at most 2,000, so tasks grew with the table: one of 355 million shuffled rows failed for lack of memory.
Under a concurrency limit, workers kept their slots for later stages, and every refused worker was called again. A look-up beside four heavy queries waited 5 to 12 s.

All figures are from one shared 32-core machine, with checked answers. Simulated ones are virtual time from `coldq-simulation measure-scenarios NAME`, dev profile.

## Options

Only the last was built, and it is merged. The others were rejected from the code, unmeasured.

| Option | Assessment |
|---|---|
| Each worker runs every 2,000th task | No balance between machines, no new burst of bandwidth, and no slot is ever freed |
| Each task is a worker, queued by its supervisor | The listings of heartbeats and the census grow with the task count |
| Workers exit between stages, and resume as new generations | Generations mean faults to permits, statistics and timeouts |
| **Only parents are workers. A task is one call, with a lease instead of heartbeats** | The supervisor, the census and steals keep their size. "Lost only if its parent is" is the existing rule for steals |

A parent computes too, so that one slot suffices. It owns every P-th task and starts them in bit-reversed order, so the first wave is a sample of the whole table.
A phase whose launch is refused changes to the same layout, which replaces the takeover of refused children.

## Faults that the tests found

| Failure | Cause | Fix |
|---|---|---|
| `check --waves --seed 475` timed out | A tenfold slower parent held the account's only slot, for which its replacement waited | It enqueues a further generation and exits |
| Four random schedules and `test_throttled.py` hung | A parent ended its planned tasks before it had read the `throttled` key. It stayed alive, so nobody stole its queue | It watches every phase for as long as it runs |
| A replacement was replaced as slow | It started each committed task of 20 phases, with no CPU time to show for it | It looks for the commits first |
| 190 to 290 pieces in a throttled shuffle of 800 tasks | Division took the second wave for stragglers | Only the last wave counts as peers, and a full account divides only slow workers' tasks |
| The half-speed test had no helper, and two runs exceeded the cost limit by 2.2 s | In the first, the polls of the key changed the random draws, and no worker was slow. The second passed once division was merged; its cause is unknown | No poll while the first tasks compute, since no slot is free yet |

## What grew with the table

| Part | At 100,000 tasks | Now |
|---|---|---|
| The plan in each payload | One length and one empty entry for each task's parameters | Parts have an index, at a second GET for each task. The largest payload of a scan has 1,025 bytes at 20,000 tasks and 1,091 at 100,000 |
| Commit lists | 100,000 sizes for each consumer | None above 2,000 tasks. A consumer lists its own producers' shards |
| A census | All commits | One shard of such a stage |
| A decision's watch | 390 LISTs in each round, each followed by a pass over all missing tasks | One shard stands for the others until a third of its tasks remain, and only new commits are looked at |

A coordinator still keeps about 100 bytes for each commit, and a plan has an entry for each task of an exchange's later levels.

## Time

Simulated, one run each, on 984 machines of one core, of which one is destroyed or paused every 4 s. The roofline has the CPU time of bytes and rows. The second figure adds
that of the scan's own GETs. **The target of 1.3 times the roofline is missed.**

| Scenario | Commit | Roofline | Scan ends | Query ends |
|---|---|---|---|---|
| `waves-scan-20k`, 2 TB | 5809f554 | 78; 88 s | 124 s | 193 s, with a gather of 20,000 commits in one task |
| | 7d4bc1aa | | 109 s | 121 s |
| `waves-scan-100k`, 10 TB | between those | 387; 435 s | 517 s | 1,495 s, with the same gather. The scenario now has the planner's relay, and was not run again |
| `waves-shuffle-20k`, 820 GB in two levels | between those | 138 s for one level | 88 s | 476 s; nine tenths of its last stage at 279 s |

That shuffle made 188 replacements, and its tail probably came from parents for which no permit was left. A test that kills 13 parents four times timed out in that way.
Parents now have the coordinators' 16 free generations, and it takes under 50 s. The shuffle was not run again. Its largest payload has 101 kB.

Single changes, on an eighth of the cluster (`--shrink 8 --policy '{"max_running_task_count":250}'`), two runs each:

| Change | Before | After |
|---|---|---|
| The window shrinks if a task waits 16 times as long for a core as it uses one, instead of 6 | Scan: 115 and 123 s, $0.65 | 113 and 113 s, $0.89 |
| A slow task returns to the queue | Scan: 112 and 115 s. Shuffle: 288 and 302 s | 114 and 115 s; 290 and 294 s |

The second gains nothing there, because a slow worker leaves its core to its neighbor and the store. It is kept for workers with cores of their own, as in its test.
A parent's longer lease, and postponing the tasks that its predecessor may have started, were not measured by themselves.

On real processes (dev build, `standard`, `--workers 64`, `task_size_factor` 2.4e-6), a scan of 4,672 tasks reported $0.186 of a metered $0.187, and left no scratch.

## Sharing a concurrency limit

Simulated, two runs each. Before is 5787e7ef. Times are p50 / p95 in seconds.

| Scenario | Before | Windows | With admission |
|---|---|---|---|
| `lookups-4-heavy`; heavy answers a minute | 10.1 / 25.5; 13.5 | 0.55 / 1.13; 24.0 | 0.55 / 1.13; 24.9 |
| `lookups-40-heavy` | 49.2 / 59.1; 22.8 | 43.5 / 57.0; 21.9 | 15.4 / 44.9; 20.8 |
| `lookups-40-long`, whose tasks take 1.1 s | not run | 48.6 / 59.1; 6.8 | 28.0 / 56.5; 10.1 |

The first window kept 0.5 to 0.9 of its calls, and left too many slots idle: a shuffle of 400 tasks on 200 slots took 21.1 to 21.4 s. With 0.75 to 0.95, twice the growth,
and a change to waves only after a child's second refusal, it takes under 20 s. Those three were not measured separately.

Windows alone collapsed on real processes: 40 analysts at 24 slots got one answer in a minute. Each free slot went to a random one of 120 coordinators, so most queries
ran on one slot, and they timed out together. With **admission,** a wide query without a slot calls rarely and for its three coordinators at once, and one that runs calls often.
In the last two columns the 40 analysts start within 0.5 s. If they start in the same millisecond, 24 get one slot each, and `lookups-40-long` has no answer either way.
Only a query that gives its slot up could fix that, and it would not survive its client meanwhile.

The real figures do not confirm that gain. Other processes kept all cores busy, so a task of 0.09 CPU s took over a second. `forty_analysts.py --concurrency 24`, one run each:

| Build | Four heavy analysts: look-up p95; answers a minute | Forty: answers of 40 |
|---|---|---|
| 5809f554, release, load about 200 | 2.4 s; 14.4 | 1 |
| With admission, dev, load about 300 | 4.2 s; 7.5 | 0 |

Under `aws-default`, the simulated join of 1,500 tasks takes 46.4 s (`quota-1000`), against 39.2 s under `standard` (`e-two-levels`). On real processes, with the dev build and that
load, the script's heavy join took 5.7, 9.2 and 8.0 s under `standard`; 5.8, 8.2 and 9.6 s under `aws-default`; and 8.6, 11.5 and 12.9 s with its quota at half the join's 48 workers. None failed.

## What failed

- **Ordering waiting queries by the delay between their calls,** from 3 s for a new query to 0.3 s for an old one. `lookups-40-heavy` shows no gain. Another worker could
  then start before any coordinator, and a query whose client was killed had no outcome.
- **Counting every open call as running.** Refused calls then made the cost limit stop a query at 0.94 of its limit.

## Open

Parents do not take tasks from each other, so the one that was replaced or had the slowest machines ends a stage. Coordinators keep their slots, so eight wide queries fill 24.
`starved-two-tasks` gets no 429, so no window acts on it. A result stage's manifest is one task without a relay.

## The exact rules, at 1bd77706

At most `--workers` tasks of a stage run at once, by default 2,000. A phase with a wider stage launches one **parent** for every 16 running tasks, and so do all later phases.
Of P parents, each owns every P-th task. It runs one at a time itself, and invokes each other one separately, within a **window** of open calls.

- A 429 shrinks the window, less in an older query, and so does a long wait for a core. Time grows it again, which leaves slots free for narrow queries.
- A parent starts a stage when the producers of its first task are nearly committed. It repeats a task whose invocation crashes, stops renewing its lease,
  or is slow while other tasks are queued. Only the last wave is [divided](../docs/protocol.md#division).
- A replaced parent skips committed tasks, and starts last those that its predecessor may have started. Consumers run queued tasks only if their parent is lost.
- A stage of over 2,000 tasks has no list of all its commits. A task reads its own parameters from scratch, and lists only its own producers. Progress comes from a sample.

If the launcher refuses part of a phase that was launched as one wave, that phase changes to waves. Its other workers finish the task that they can compute, and exit.
The client of a wide query without any slot calls again only every 2 s at most, so free slots go first to look-ups and to queries that run already.
