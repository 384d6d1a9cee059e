# A full store left a commit's outcome unknown

**Found by** the model that tested the fix of [full disks](full-disk-stopped-the-store.md), FXK2.

**Symptom.** `COPY` and catalog commits repeated a 507 until their timeout. `COPY` did not name the disk, and the commit's outcome was "unknown".

**Cause.** A 507 is a `Transient` error, and every such error counted as a write that may have taken effect. Only a query's requests had a limit for it.

**Fix.** A 507 is never ambiguous, and never hides an ambiguous error of a hedge or of an earlier attempt. One rule, `reject_if_store_stays_full`, ends the retries of queries, conditional PUTs and uploads after 10 s.
The key is still read after a 507, since a full store refuses a PUT before it checks the condition.

Letting the store client repeat a conditional PUT after a 507, as after a 503, was rejected: it would hold an outcome's commit for 15 s, where a client allows 5 s and `gc` 2 s.

**Still open.** Below the reserve, a commit succeeds and then waits 15 s for the refused PUT of its head. A `COPY` with a timeout under 10 s reports the timeout.

**Tests.** `tests/writes/test_full_store.py`.
