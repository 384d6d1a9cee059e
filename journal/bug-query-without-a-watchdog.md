# A query without a client did not resume after losing its workers

**Found by** the promise check, and independent model testers of known bugs and of requests.

**Symptom.** The query stayed `running` until its deadline if its client had been killed, if a call of `--detach` had been refused, or if all its processes reached the function's time limit while Invoke failed.

**Causes.** Only `--detach` invoked a watchdog, and not after a refusal, since a watchdog in the only slot could not have started a coordinator. A repeated watchdog found its successor claimed
by its own first run. New supervisors and consumers timed every old heartbeat and claim from their own start, and reached a short time limit first.

**Fix.**

- The watchdog continues as a coordinator itself. It needs no second slot and no Invoke, so a throttled query gets one too.
- A client renews a lease, and a coordinator that finds it expired invokes the watchdog. A watchdog for every query would double the cost of those with one worker.
- A failed `Event` call deletes its claim, and an expiring coordinator that is an `Event` then fails, so that the launcher repeats it.
- Supervisors and replacements count the age of the heartbeats and claims that they find.

**Cost.** One PUT and one GET of the client every 2 to 10 s, from an age of 0.8 s on, and one GET of each coordinator. The bound on invocations grows by one, to 3.5 W + 134. Under throttling a watchdog
can hold a slot, or start minutes after its query has ended and exit.

**Left.** The loss of all workers before the lease has expired, as when one machine has the client and the stand-ins, and a deadline within a minute. Both have an expected failure in
`known_issues.rs`; see [limits-without-a-fix.md](limits-without-a-fix.md).

**Two later fixes.**

- `--detach` gave up on the watchdog's call after 3 s, and returned. If Invoke then failed until every worker had reached the time limit, nothing resumed the query. The client now repeats the call
  until it is accepted or the query ends, so `--detach` waits during such an outage.
- Roots that a killed client had not invoked started after about 13 s, since many late children count as a common cause. Once the lease has expired, they get the normal start timeout. The budget of
  replacements still applies.

`no_worker_starts_long_after_throttled_detached_queries_have_ended` forbade a late watchdog, which the launcher's queue starts in 6 of 24 seeds. It now requires that only a watchdog starts late, and exits within 0.5 s.

**Tests.** `watchdog.rs` of the simulation.
