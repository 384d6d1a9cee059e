# Who answers for a task when processes disagree about waves

**Problem.** Each process learns by itself that a phase has changed to waves, and so who owns a task. [Two deadlocks](bugs/heartbeat-protected-a-task-that-nobody-ran.md) came from that,
and [an earlier one](waves.md#faults-that-the-tests-found) had been fixed for parents alone.

## Options

Only the last was built. The others were rejected from the code, unmeasured.

| Option | Assessment |
|---|---|
| The decision reads the `throttled` key first | The key can be written just after that read. It adds a GET to the critical path of every wide decision |
| The decision and the refusal contend for one key | A phase could no longer change to waves after its decision, which is often taken early |
| A heartbeat lists the tasks that its worker answers for | Each check of an owner needs a GET beside its LIST, and a parent's queue has no bounded list |
| **A worker answers for every task that any process may attribute to it, until it exits** | No format changes, and no request is added without waves |

Whatever a process knows, it attributes a task to one of two workers that the stored phase fixes: the planned one or the parent. A live worker now covers both roles.
So the earliest missing task, whose inputs are committed, is run by its owner if that has a heartbeat, and by a consumer if not.

## The invariant in the simulation

Every schedule now fails if workers run and no task is computed for 40 s. Crashes and pauses restart that time.
The old schedules had never met these deadlocks, because their stages had at most nine tasks, or were planned as waves.

| Schedules on the old code, `coldq-simulation check --refusals` | Deadlocks |
|---|---|
| The random graphs with up to 30 tasks a stage or 12 scans, a random set of refused workers, and a `throttled` key that is up to 2 s late | 2 of 2,000 |
| Also chains of phases that each launch workers, branches that wait for one broadcast, and a key that is up to 6 s late | 24 of 600 |

I had expected refusals alone to suffice, but the graph's shape mattered more. With the fix, none of 1,000 schedules of the second kind fails.

## Left

A resident worker that learns of the waves before the decision exists still exits. If the coordinator then decides without that knowledge, consumers run the worker's tasks, one at a time.
A consumer also checks only its first missing producer, so a healthy one delays the steal of the others until it commits. Both cost time only.
