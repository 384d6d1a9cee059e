# The cost limit missed its bounds

**Found by** the models that reviewed the promises: K46, K47, K66 and K75. All figures are **simulated**, with the workloads of the named tests. The variants were switches in one build, which was not committed.
An excess in seconds is the cost above the limit, divided by the query's rate of spending.

## Workers that store nothing, without a client (K46)

**Symptom.** A throttled query of 40 workers spent 173% of its limit, and a larger limit was exceeded by 28 s, where 10 s are promised. A killed client had the same effect as `--detach`.

**Cause.** Such a worker ran for up to 32 s, and its only evidence was a response that reached nobody. Under throttling, a census takes a call without a heartbeat for a refused one.

**Fix.** No rule for the census can tell the two apart, so the worker bounds what is unseen. Under a cost limit, generation 0 of a worker that has no heartbeat after 7 s reads the throttling signal, and exits if it exists.

| Who exits early | Excess with 35 slots, at limits of $0.025 and $0.10: detached | Killed client | Elsewhere |
|---|---|---|---|
| Nobody | 15 and 28 s | 15 and 29 s | |
| The workers of a detached query, which the census then assumes | 5 and 8 s | 15 and 29 s | A congested query stops at 74% |
| Those of every query | 5 and 8 s | 5 and 8 s | The same. The slowest of 20 congested queries took 127 s instead of 92 s |
| Those whose reads are prompt | 5 and 8 s | 5 and 8 s | 153% if heartbeats are lost on busy machines: the census assumed exits that did not happen |
| **Those of a throttled query** | 6 and 7 s | 6 and 7 s | The census charges none of them, so it needs no assumption |

**Cost.** A worker without a heartbeat after 7 s sends a GET every 5 s, and in a throttled query loses its work. Without a fault, nothing changes.

**Tests.** `cost_limit_of_a_throttled_detached_query_counts_workers_without_a_heartbeat` and `cost_limit_of_a_throttled_query_without_a_client_bounds_workers_that_store_nothing`.

### Workers exited far below the limit

**Found by** the model that tested this fix, FXR3. With heartbeats of 7.5 s, nine of 16 workers exited at 0.3% of the limit. The query took 23 to 25 s instead of 16 to 17 s, and cost twice as much.
The exit applied at any distance from the limit. It now applies only in waves, or if the planned workers would reach the limit by the deadline. The test is `throttled_query_that_cannot_reach_its_cost_limit_keeps_workers_without_a_heartbeat`.

**Cost, by reading.** A query that reaches its limit only through helpers or fees again has unseen workers for up to 32 s. Comparing the limit with those 32 s alone was rejected: seen workers spend too, as in the test with $0.10.

## Pending helpers (K47)

A caller charges the first 1.25 s of each helper, also if the launcher holds the call. Five of six seeds were stopped, at 92 to 96%.
The caller's heartbeat now counts the calls that are over 2.5 s old, and the census takes back the charge for those that exceed that worker's listed helpers. It needs no request. Three seeds now succeed below the limit, and three stop at 100 to 102%.
Moving the whole charge to the helper's own heartbeat was rejected by reading: a lost response would then be counted twice. The test is `cost_limit_does_not_count_pending_helpers`.

## Helpers that start just before the limit (K66)

The manual allowed them a tenth of the limit. That was outdated: they may spend only 2.5% of it a second, and the census is scheduled for that rate. In 144 runs whose helpers were delayed by 30 to 165 s, the greatest excess was 1.0 s.
So the exception is removed, and `cost_limit_holds_if_helpers_start_just_before_it` checks the 2 s.

## Task calls

`cost_limit_and_reported_cost_include_the_task_calls_of_crashed_parents` exceeded its 2 s on some seeds. I suspected the orphans, whose last 0.6 s no heartbeat records. Charging those lowered the median excess after two crashes from 1.1 to 0.8 s.
But the seeds above 2 s had no crash: a call whose parent runs records its requests only once they cost a worker's second, so half a second of each was missing. The limit now reserves that.
In 40 seeds of each case, the greatest excess fell from 2.18 to 1.65 s, and the earliest stop from 99 to 97%.

## Still open

| Case | Attempt | Result |
|---|---|---|
| The workers of a query without a client crash while Invoke fails: 39% | Charge no silent worker while calls fail | 97%. But workers that only lose their heartbeats in the same outage then spend 222% instead of 104%, which is worse. They would have to exit after 8 s of a late heartbeat, and lose their work, as on any congested machine |
| Overloaded machines: 72 to 81% | Charge fewer requests for a silent worker whose writes were slow | 76 to 88%. The rest is time: the census charges 15 to 31% more than the workers ran, probably because it cannot see those that exit after 10 s without a response. With 200 ms of congestion it charges 6 to 13% too little, so no constant serves both |
| A throttled, detached query on overloaded machines: 99 to 152% in 8 seeds, found during this work | It was 112 to 157% before the first fix above. Exits in every query gave 98 to 133% | Neither meets the 10 s. Replacements whose heartbeats are late are probably taken for refused calls too. The expected failure is `cost_limit_of_a_throttled_detached_query_holds_on_overloaded_machines` |
