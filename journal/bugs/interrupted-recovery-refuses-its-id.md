# An interrupted `table recover --keep ID` refused the same ID

**Found by** the model that tested the operator's tools, OPR3.

**Symptom.** Killed after its last commit, the recovery could not be repeated, and the only familiar ID was that of the rejected history.

**Cause.** The kept version had become an ancestor of its own copy, and so ended no history.

**Fix.** An ID also names the last version that has the same dataset.

**Test.** `tests/catalog/test_diverged_histories.py::test_recovery_that_failed_at_its_last_step_is_repeated_with_the_same_id`.
