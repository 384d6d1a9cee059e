# A throttled query deadlocked behind a live heartbeat

**Found by** the model that tested distributed execution, RUN1 and RUN2. It read two further cases from the code.

**Symptom.** After the account had refused one worker, a query committed nothing until its deadline, while its workers stayed alive and were billed.

**Cause.** Consumers and parents leave a task to any owner with a recent heartbeat. But a worker could give tasks up and stay alive:

| The worker gave up | It stayed alive |
|---|---|
| The next phase, once it knew of waves. The decision did not know of them, and gave it tasks (RUN1) | For its children, which waited for those tasks |
| A waiting task, which its parent in the waves then left to it (RUN2) | As a coordinator, or as a resident of the next phase |
| All later tasks, after it lost a commit to a duplicate, which could then crash | For its children |
| A queue of which it learned late, after a duplicate had claimed it | As a resident |

**Fix.** [A worker answers for its tasks for as long as it runs](../answering-for-tasks.md). It follows every decision that may give it tasks, and backs up the tasks that it has left to the parents.
A superseded worker exits even if it has children, which the other invocation supervises too.

**Cost.** Only in a phase that has changed to waves: one GET of the decision before a resident worker exits, and a GET and a LIST a second while a worker that stays has a requeued task.

**Test.** `random_schedules_with_refusals_in_every_phase_keep_every_promise` in the simulation. Before the fix, 24 of its first 600 schedules deadlocked.
`superseded_worker_with_children_does_not_protect_its_later_tasks` deadlocks in one of its eight seeds if such a worker waits for its children. The last row of the table has no test of its own.
