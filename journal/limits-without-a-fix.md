# Limits of deadlines and costs that no change removes

A review of the documented promises listed each of these as weaker than users would expect.

## An unknown outcome, if the store is slow at the deadline

Suppose that no request to the outcome key is answered between a time T and the deadline. In one run a worker's commit of the result reaches the store just
after T, and another client reads it. In a second run no worker commits. The waiting client receives the same in both, namely nothing. If it says "timed out",
it contradicts the other client in the first run; if it waits, it misses the deadline. Only "unknown" is true and in time. A rule that readers reject
results stored after the deadline does not help, since this one was stored before it. An earlier commit of the timeout only moves T.

`test_timeout_is_certain_with_a_slow_store` stays as an expected failure. `coldq result` gives the stored outcome later.

## The loss of all processes shortly before the deadline

After the loss of the client, the workers and the watchdog, no code of the query runs. Only the platform can start some, and Lambda repeats a failed `Event`
after one minute, which is not configurable. Invoke has no delay parameter, so no call can be queued for later. A chain of events that each send the next has
no bound on its invocations, and is lost too whenever its running member is. A queue or a scheduler would be a further service, which coldq does not use.
So a query with less than a minute left times out, unless `coldq result` waits for it. `detached_query_with_a_short_timeout_survives_the_loss_of_its_watchdog` shows it.

The same holds if the client and all workers are lost before the lease has expired, or if Invoke fails from the client's death until the time limit: the launcher then holds no `Event` of the query.
Three ways to give it one earlier were considered, and none was built. A watchdog from the start doubles the cost of a query with one worker. Coordinators as `Event`s send no response, and start minutes late
under throttling. An `Event` that fails on purpose is repeated only twice, so it covers three minutes, and is reported as an error of every query. Each takes effect after a minute, which is the default timeout.

## No fair share of a concurrency limit

Lambda gives a free slot to the next call, and tells no worker that another query's call was refused. Sharing slots would need a register of running and waiting
queries that every worker polls, and workers that give up a slot in the middle of a task. That is a scheduler, and was not attempted. It could not guarantee a share either, since
Lambda cannot reserve a freed slot for one caller of a function. A query that waits ends by its deadline, and its timeout names the launcher's refusal. `query_gets_a_share_of_a_concurrency_limit` shows it.

## Spending above the cost limit

A stop needs a heartbeat's PUT, a LIST and a GET of the checker, the outcome's PUT, and a GET of each worker. If the store takes seconds for each, workers spend for
that long, since they have no other channel. Stopping earlier by the expected delay is done, but only up to 20% of the limit, since it would otherwise stop affordable queries.
A paused worker is billed but sends nothing, as a crashed one does, so its time is unknown until it resumes.

The reported cost is part of the outcome, which is written once. A worker that is paused or lost at that moment has left the same objects whether it is billed for another second or another minute, and Lambda
tells its duration only to its caller, when it ends. So under `chaos` the report is up to 30% low. Waiting for every response would delay the result by the pause.

## Workers that only their caller can see (K46 to K48, K75, K76)

A census sees the store. In each pair below, the store holds the same objects in both runs until the bound has passed, so no rule for it meets both bounds.

| The first run needs a charge | The second needs none | Expected failure |
|---|---|---|
| Workers store their first heartbeat and no further one, and run for 32 s | They crash after it, their client has detached, and Invoke fails | `cost_limit_does_not_count_workers_that_crashed_unseen` |
| Three workers have read archived files when a fourth fails | They have not started | `test_query_that_fails_at_once_reports_the_retrieval_fees_of_all_workers` |

Two further pairs were [closed](bugs/cost-limit-missed-its-bounds.md), and that note has the attempts at the first one here. A heartbeat before a worker's first read would close the second, but adds a PUT's latency to every scan.
The wider bounds for a stopped query's report have the same cause: its outcome is written before its workers have exited.

On overloaded machines, with 800 ms of congestion, seeds 0 to 7 stop at 72 to 82% of the limit. I guessed that the reserve for a slow stop was too large, but halving it moved only one seed, by 0.7 points.
So the census itself is too high there, by [15 to 31% of the workers' time](bugs/cost-limit-missed-its-bounds.md#still-open). The expected failure now also requires 65% of every seed.

## Several watchdogs, and a late one (K49)

If the launcher's response to an `Event` is lost and no watchdog starts, the launcher has either queued the call or dropped it. Lambda has no idempotency key for Invoke, and no API that lists or removes queued events.
One call could leave the query without a watchdog, so it is repeated. With every response lost for a query of 60 s, 27 watchdogs started. Each read the outcome and exited, or watched the query.

## Promises that stay narrower than they once were

| Earlier promise | Why it is not restored |
|---|---|
| K64, K65: at most 3.5 W + 134 invocations in all cases | A stage of T tasks in waves needs T invocations unless its parents compute them all, and W counts only those. For helpers it is a choice and no impossibility: `max_piece_count` 1 restores the bound, and took `b-long-tasks` from [6.7 to 17 s](task-division.md#figures) |
| K67: a timeout is committed exactly 1 s before the deadline | If the store needs 2 s for that commit, the client must either start it sooner or report an unknown outcome. What the error names is promised again |
| K69: `--workers` limits a stage's tasks | A task must fit a worker's memory, disk and time limit, so a large stage needs more tasks than that, or fails |
| K72: the download ends by the deadline | A result of any size cannot cross a link of any speed in the time that is left. The result is saved by the deadline, and failing its download then would only make the user repeat it |
| K74: no invocation beyond the platform's duplicates | A call whose response is lost may have started nothing, so it must be repeated. The bound itself is 3.5 W + 133 again |
