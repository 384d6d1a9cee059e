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

## No fair share of a concurrency limit

Lambda gives a free slot to the next call, and tells no worker that another query's call was refused. Sharing slots would need a register of running and waiting
queries that every worker polls, and workers that give up a slot in the middle of a task. That is a scheduler, and was not attempted. A query that
waits ends by its deadline, and its timeout names the launcher's refusal.

## Spending above the cost limit

A stop needs a heartbeat's PUT, a LIST and a GET of the checker, the outcome's PUT, and a GET of each worker. If the store takes seconds for each, workers spend for
that long, since they have no other channel. Stopping earlier by the expected delay is done, but only up to 20% of the limit, since it would otherwise stop affordable queries.
A paused worker is billed but sends nothing, as a crashed one does, so its time is unknown until it resumes.

`table optimize` applies `--max-cost` to each step, as documented. One limit for the command would stop existing jobs on large tables at the default of $5, so that is unchanged.
