# A client's fast clock let its query run after the deadline

**Found by** the model that tested the fix of [wrong clocks](one-wrong-clock-timed-a-query-out.md), FXK3. That fix caused it.

**Symptom.** With the launching client's clock 40 s ahead and `--timeout 25s`, `coldq result` resumed the query after 41 s, and it succeeded. A worker that started 10 s or more late outlived the deadline likewise.

**Cause.** The plan said only that the client and the store's `Date` differed by 40 s. Later processes assumed that the store node might have been behind, and lagged by 40 s so as not to end the query early.
They see the same plan and the same clocks in both cases, so no rule of theirs is right for both.

**Fix.** The launching client asks a third clock. It writes an empty scratch object, lists it and deletes it; the stand-in's index sets that timestamp, and not the node that sets `Date`.
If the timestamp agrees with `Date`, the plan has no offset.

| Rejected | Why |
|---|---|
| Drop the offset if the reader and its store node agree | They also agree if the launch's node was behind, and that query would time out at once |
| Each doubting process reads the record's timestamp | The record can be late or missing, and readers and workers would each need the rule |

**Costs.** Three requests in sequence before the launch, only if the client is 10 s or more ahead. If they take over 2 s, the doubt remains. If both the node and its index leader are behind, the query ends that much early.

**Tests.** `overdue_query_of_a_client_with_a_fast_clock_is_not_resumed` and `late_worker_of_a_client_with_a_fast_clock_exits_by_the_deadline`, in virtual time.
