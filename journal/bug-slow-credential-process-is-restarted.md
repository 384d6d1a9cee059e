# A slow credential process was started again and again

**Found by** an independent model tester of table upkeep, as a lead.

**Symptom.** A `credential_process` that takes 3 s was started 25 times during a query of 13 s, and its keys were never used. One that failed after 3 s
made the query end with a timeout of its planning, and not with the process's error.

**Cause.** The renewal ran inside the request that first needed it. Hedging cancels a request that is slow, which dropped the renewal, and the next request
began another. Without valid keys, each waiting request repeated a renewal that had just failed.

**Fix.** The renewal is a task of its own, which outlives its caller. Requests that have waited for it get its error. It costs nothing.

**Test.** `tests/client/test_credential_process.py`.
