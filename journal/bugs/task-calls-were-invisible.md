# Only its parent knew of a task call

**Found by** the model that tested the core under faults, COR4 to COR7, and by the design review, lead 10.

**Symptoms.** In waves, a task whose commit stalled was never repeated (COR5). The cost omitted the requests of running tasks (COR6) and the tasks of a crashed parent (COR4), so `--max-cost` stopped at up to 215%.
A distant `cancel` recorded 14 to 26% of the cost (COR7). A coordinator that the launcher ran again computed its whole queue alone (lead 10).

**Causes.** A task call renewed a lease that held only a time, whatever it did. The diagnosis gave a census 500 ms, whatever the client's latency. A retry found the queue claim of its own lost run.
The new test showed one more: a parent has no planned task, so the census took it for ended, and charged nothing after its latest heartbeat unless it was a coordinator.

**Fix.** The lease is now a heartbeat, with the stall flag and the requests of a worker's. The parent repeats a stalled call, and deletes the heartbeat once the response has given it the usage.
The census adds the requests, and the time that it does not charge with the parent. A call looks for its parent's successor every 1.5 s, and writes every 1.2 s once there is one.
The cost limit reserves a second of each call, since the excess was otherwise 2.5 s of spending. A cancellation without any census waits for five of the client's round trips, up to 2 s. A retry claims the queue under the start time of the lost run.

| Rejected | Why |
|---|---|
| Keep a last heartbeat for each call, as helpers do | Listings would grow with the tasks, and a sample of 32 would replace the parents' exact sums |
| The parent reads the usage from the lease | It reads that every 3.6 to 30 s, and is gone in COR4 |
| Heartbeats only at the lease's interval | Tasks of 6 s ended before their first, and two crashes stopped the query at 119% |

**Cost.** A call of over 1.5 s sends one more GET every 1.5 s, and a PUT at least every 9.6 s instead of 30 s, or when it has unrecorded requests worth a second of a worker.

**Left.** A call whose response is lost is charged its requests, but not its duration. With tasks of 6 s the report is still up to 5% low, for an unknown reason.
So the test's bound of 2 s has little margin: one of two other sets of seeds gave 2.02 s. A larger `CALL_RESERVE_SECONDS` was not tried.

**Tests.** The last five of `waves.rs` in the simulation; `tests/faults/test_task_calls.py`.
