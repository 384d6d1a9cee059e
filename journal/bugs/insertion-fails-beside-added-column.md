# An `INSERT` failed because a refresh added a column

**Found by** the models that tested writes (WRI12) and histories (HIS10).

**Symptom.** "table was changed by another statement", although it was neither dropped nor replaced.

**Cause.** The commit required the same list of columns as at planning.

**Fix.** It requires that each planned column still exists with its type. The others are NULL, as if the insertion had come first.

A refresh that removes or retypes a column has not checked the inserted values against the new type. So that insertion discards its files, and runs once more for the new columns, within the same timeout and cost limit.
Values that were given by position keep their columns' names. Both queries get the statement's outcome.

**Limit.** It still fails, and commits nothing, if the columns change twice, or if a temporary table before it has fixed its version.

**Test.** `tests/catalog/test_concurrent_write_reports.py::test_insertion_succeeds_beside_a_refresh_that_adds_a_column`, and the one before it.
