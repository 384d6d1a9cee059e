# `table refresh --max-total-cost` was spent once for each view

**Found by** the model that tested histories, HIS1.

**Symptom.** Six views cost 661% of the limit.

**Cause.** Only a successful query was subtracted from the total, and the command continues with the next view after a failure.

**Fix.** A failed query is subtracted too. `table optimize` starts no step after a failure, so it was not affected.

**Test.** `tests/views/test_refresh_total_cost.py`.
