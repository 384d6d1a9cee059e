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
The 10 s counted from the first attempt. A conditional PUT now counts them from its first 507. The test is `test_delayed_commit_survives_a_single_507`.

By reading, the other requests of a `COPY` and of a query still count from their first attempt. Some of those attempts include the store client's own 15 s of retries, so the same change would double their limit.

## Still open: only 507s, and unknown at the deadline

**Found by** the same model, FXR5. If each 507 takes 3 s of a timeout of 8 s, or the GET after a 507 fails until the deadline, the commit is "unknown", although nothing was stored.
`versions/commit.rs` reports that whenever the deadline interrupts the retries. It is needed only while a PUT is in flight, which the caller cannot see. No fix was tried; the report is cautious, and not false.
The expected failure is in `tests/known_issues/test_full_store_issues.py`.
