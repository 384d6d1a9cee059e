# A client's fast clock let its query run after the deadline

**Found by** the model that tested the fix of [wrong clocks](one-wrong-clock-timed-a-query-out.md), FXK3. That fix caused it.

**Symptom.** With the launching client's clock 40 s ahead and `--timeout 25s`, `coldq result` resumed the query after 41 s, and it succeeded. A worker that started 10 s or more late outlived the deadline likewise.

**Cause.** The plan said only that the client and the store's `Date` differed by 40 s. Later processes assumed that the store node might have been behind, and lagged by 40 s so as not to end the query early.
They see the same plan and the same clocks in both cases, so no rule of theirs is right for both.

**Still open. The attempt (d14138a4) was undone.** The launching client asked a third clock. It wrote an empty scratch object, listed it and deleted it; the stand-in's index sets that timestamp, and not the node that sets `Date`.
If the timestamp agreed with `Date`, the plan had no offset.

| Rejected | Why |
|---|---|
| Drop the offset if the reader and its store node agree | They also agree if the launch's node was behind, and that query would time out at once |
| Each doubting process reads the record's timestamp | The record can be late or missing, and readers and workers would each need the rule |

## Why the attempt failed

**Found by** the model that tested it, FXR1. With one of three machines 120 s behind, 25 and 22 of 90 healthy queries timed out after 0.4 s. None did before the attempt, or if that machine's index node had the correct time.

The timestamp is no third clock: it is the index leader's, and the documented layout has a store node and an index node on one machine. One wrong clock then confirmed itself.
A false timeout is worse than a late query, so the check was removed. A fix needs a clock that is known to be another machine's.

**Expected failure.** `overdue_query_of_a_client_with_a_fast_clock_is_not_resumed`, in virtual time. `late_worker_of_a_client_with_a_fast_clock_exits_by_the_deadline` passes without the check too, so it does not show this bug. The test of FXR1 is `machine_with_a_slow_clock_does_not_time_a_query_out`.
