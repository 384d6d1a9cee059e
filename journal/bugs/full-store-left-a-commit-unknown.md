# A full store left a commit's outcome unknown

**Found by** the model that tested the fix of [full disks](full-disk-stopped-the-store.md), FXK2.

**Symptom.** `COPY` and catalog commits repeated a 507 until their timeout. `COPY` did not name the disk, and the commit's outcome was "unknown".

**Cause.** A 507 is a `Transient` error, and every such error counted as a write that may have taken effect. Only a query's requests had a limit for it.

**Fix.** A 507 is never ambiguous, and never hides an ambiguous error of a hedge or of an earlier attempt. One rule, `reject_if_store_stays_full`, ends the retries of queries, conditional PUTs and uploads after 10 s.
The key is still read after a 507, since a full store refuses a PUT before it checks the condition.

Letting the store client repeat a conditional PUT after a 507, as after a 503, was rejected: it would hold an outcome's commit for 15 s, where a client allows 5 s and `gc` 2 s.

**Still open.** Below the reserve, a commit succeeds and then waits 15 s for the refused PUT of its head. A `COPY` with a timeout under 10 s reports the timeout.

**Tests.** `tests/writes/test_full_store.py`.

## One 507 ended a delayed commit

**Found by** the model that tested this fix, FXR4. After 11 s of 500s or 503s, the first 507 ended a commit that had 29 s left, and that the earlier build completed.
The 10 s counted from the first attempt. The test is `test_delayed_commit_survives_a_single_507`.

Three more cases were found by reading that fix, and then reproduced through a proxy. All their reports were true.

| Responses | Earlier result |
|---|---|
| 500s for 11 s, then 507s for 2 s, to the creation or the completion of a `COPY`'s upload | The `COPY` failed at the first 507 |
| The same, to a task's commit | The query failed at the first 507 |
| One 507, then 500s or 503s for 11 s, then one 507, to a catalog commit | It failed, or was unknown, with 49 s left |

**Cause.** Five retry loops each measured the wall time since some start.

**Fix.** All use one `FullStoreTimer`, which adds up only the time before each 507, and at most 4 s for one, since an attempt can contain the store client's retries of 503s.
The time of 507s no longer counts against the 15 s for other errors either, or a mix of both would never reach its limit.

| Rejected | Why |
|---|---|
| Restart the time at any other error | A full store that also throttles would never be reported, so its queries would keep their scratch until their timeout |
| Count from the first 507 everywhere | It leaves the third case, and doubles the limit where loops are nested |

**Cost.** If half of the attempts get another error, a full store is reported after about twice the time.

**Tests.** `test_delayed_copy_survives_a_short_shortage`, `test_delayed_query_survives_a_short_shortage`, `test_time_between_two_507s_does_not_end_a_commit`, and those in `coldq-aws/src/full_store.rs` on a paused clock.

## A 507 hid an unanswered PUT of an outcome

**Found by** reading the same fix. If the PUT of `coldq cancel` got a 500 and its repetitions got 507, the command failed with the plain 507. The first PUT could then take effect, and cancel the query.

**Cause.** `Platform::create_object` started each attempt without the knowledge that an earlier one may be stored.
No false "nothing was committed" followed: a catalog commit and the publication of a `COPY` do not use that method, and a query's outcome key decides whatever a worker concludes.

**Fix.** A `CreationState` outlives the attempts, and the outcome is reported as unknown. `gc` still takes that error for a full store, and deletes the scratch first.

**Test.** `test_cancellation_is_unknown_if_a_refusal_follows_an_unanswered_put`.

## Only 507s, and unknown at the deadline

**Found by** the model that tested the first fix, FXR5. If the GET after a 507 failed until the deadline, the commit was "unknown", with the cause "no response", although nothing was stored.

**Cause.** `versions/commit.rs` reported that whenever the deadline interrupted the retries, since it could not see whether a PUT was in flight.

**Fix.** The `CreationState` survives the interruption, and says "may be stored" from the start of each PUT until its refusal. Otherwise the commit has failed, and the error names the disk.

**What remains is correct.** If each 507 takes 3 s, a PUT is usually in flight at the deadline, and may succeed. Not sending it would need a guess of its duration.

**Tests.** `test_refused_commit_has_a_known_outcome_at_its_deadline`. `test_commit_with_a_put_in_flight_after_a_507_is_unknown_at_its_deadline` lets that PUT take effect afterwards.

## An unanswered PUT made a 507 retryable

**Found by** the model that tested the fix for an unanswered PUT of an outcome. FXU1, FXU2 and the lost hint were regressions of that fix.

| ID | Symptom |
|---|---|
| FXU1 | After one 500 and then 507s, `gc` exited with an unknown outcome and deleted nothing |
| FXU2 | With a 500 among the 507s, a write that had launched no worker waited for its whole timeout, and was unknown |
| FXU4 | `cancel` printed a plain error, although its first PUT could take effect, if an earlier release had launched the query or a later PUT got 400 or 403. That 507 lacked the hint to run `gc` |

**Cause.** The error's kind, `Conflict`, carried two facts: "a PUT may be stored" and "repeat the request". So the 507 was never final, and a `Rejected` error could not be unknown.
The error of an unknown outcome was also rebuilt without its status, which `gc` reads.

**Fix.** `CloudError::may_be_stored` carries the first fact, and a 507 is final as before. The client reports an unknown outcome for that flag, and repeats a commit only after a retryable error.
A submission that launched no worker reports its own error, since the late PUT could only store that same failure. One that did stays unknown.

**Tests.** `test_gc_deletes_scratch_if_507s_follow_an_unanswered_put`, `test_write_to_a_full_store_with_500s_fails_before_its_timeout`, and the cancellation's test above.
The cancellation of an earlier release's query was checked only with the finder's script, which needs that release.

## Open: a running query waits for its timeout

**Found by** the same model, FXU5. On a disk that falls under 64 MiB after the launch, a query of 3 s took all 120 s of its timeout, and said that the store did not answer.

**Cause**, from the code and the workers' log. Only a stored outcome ends a query, and every PUT is refused. `commit_result` takes the final 507 for a transient error, and a supervisor gives up only after 8 crashes of one worker.

No fix was built. Failing the task at once is not enough, since the failure's PUT gets 507 too. The client would have to report an unknown outcome on a worker's word, and so abandon a query that can still succeed once there is space.
That changes the workers' replies and the supervisor, which was judged riskier than a late report. The expected failure is `test_query_whose_outcome_gets_507_ends_before_its_timeout`.
