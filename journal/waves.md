# Tasks in waves

**Not merged.** The code is on the branch `waves`. On top of e55fa8b0, 51 of the 54 simulation tests that were run pass. These fail:

| Test | Failure |
|---|---|
| `waves::random_schedules_in_waves_keep_every_promise` | Seed 475 of 600 times out, because a tenfold slower parent holds the account's only slot |
| `costs::cost_limit_agrees_with_the_meters_under_every_fault` | With held calls, two runs exceed the limit by 2.1 and 2.2 s, where 2 s are allowed |
| `recovery::worker_at_half_speed_gives_its_remaining_rows_to_helpers` | Seed 3 gets no helper |

The last two have no refused call. The polls of the `throttled` key, which change every later random draw, are the likely cause; that was not verified.

**Problem.** A stage's task count was its worker count, at most 2,000, so tasks grew with the table: one of 355 million shuffled rows failed for lack of memory.
Under a concurrency limit, workers kept their slots for later stages, and every refused worker was called again. A look-up beside four heavy queries waited 5 to 12 s.

## Options

Only the last was built. The others were rejected from the code, unmeasured.

| Option | Assessment |
|---|---|
| Each worker runs every 2,000th task | No balance between machines, no new burst of bandwidth, and no slot is ever freed |
| Each task is a worker, queued by its supervisor | The listings of heartbeats and the census grow with the task count |
| Workers exit between stages, and resume as new generations | Generations mean faults to permits, statistics and timeouts |
| **Only parents are workers. A task is one call, with a lease instead of heartbeats** | The supervisor, the census and steals keep their size. "Lost only if its parent is" is the existing rule for steals |

A parent computes too, so that one slot suffices. It owns every P-th task and starts them in bit-reversed order, so the first wave is a sample of the whole table.
A phase whose launch is refused changes to the same layout, which replaces the takeover of refused children.

## Results

**Simulated,** with `coldq-simulation measure-scenarios lookups starved-two g-start --runs 2`, dev profile, on one shared 32-core machine, with checked answers.
Before is 5787e7ef. After is the first version, whose window kept 0.5 to 0.9 of its calls and grew by one in half of a task's duration. Times are p50 / p95 in seconds.

| Scenario | Before | After |
|---|---|---|
| `lookups-alone` | 0.37 / 0.51 | 0.37 / 0.51 |
| `lookups-4-heavy`; heavy answers a minute; dollars | 10.1 / 25.5; 13.5; 0.107 | 0.51 / 1.05; 25.6; 0.043 |
| `lookups-40-heavy`; heavy answers a minute; failed of 240 | 49.2 / 59.1; 22.8; 47 | 47.6 / 59.0; 23.0; 40 |
| `starved-two-tasks`: failed of 176 | 54 | 50 |
| `g-start`: start of the median task | 0.69 | 0.68 |

That window left too many slots idle: a shuffle of 400 tasks on 200 slots took 21.1 to 21.4 s. With 0.75 to 0.95, twice the growth, and a change to waves only after
a child's second refusal, it takes under 20 s. Those three were not measured separately, and together they cost `lookups-4-heavy` 0.3 s of p95 (0.53 / 1.37; 25.3 a minute).

## What failed

- **Ordering waiting queries by the delay between their calls,** from 3 s for a new query to 0.3 s for an old one. `lookups-40-heavy` shows no gain. Another worker could
  then start before any coordinator, and a query whose client was killed had no outcome. It was removed.
- **Counting every open call as running.** Refused calls then made the cost limit stop a query at 0.94 of its limit.

## Open

With 40 analysts, coordinators probably hold all slots. `starved-two-tasks` gets no 429, so no window acts on it. A payload still carries the whole plan,
and a consumer reads a whole commit list; both grow with the task count. A slow parent that holds the account's only slot keeps it from its own replacement.
