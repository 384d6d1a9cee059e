# An analyst was denied the timeout of a writer's query

**Found by** the model that tested the access policies' fix, FXL3. That fix caused it.

**Symptom.** A query of the writer functions had lost its client and stored no outcome. After its deadline, an analyst's `history` said `running`, and `result` failed with `AccessDenied`.

**Cause.** A reader reported a timeout only after storing it, and the template lets analysts store only the outcomes of the shared functions' queries.

**Fix.** A reader that is denied a failure's commit waits until the deadline for the query's own processes. It then fails with the timeout, and says that it is not stored. `history` has the same text, and the status `unknown`.

Allowing the PUT would let an analyst forge a writer's outcome. The status is not `timed out`, since a late PUT of the result can still win until a writer's `gc` stores the timeout.

**Test.** `tests/deployment/test_overdue_queries.py`.
