# Two statements reported "nothing was committed", and committed

**Found by** the model that tested histories, HIS12 and HIS6.

**Symptom.** A `DELETE` that ran again after a conflict had its first ID reported as failed by `history`, `result` and `cancel`, and then deleted the rows.
An interrupted `REFRESH MATERIALIZED VIEW` said that it had changed nothing, after committing a version.

**Cause.** The outcome of one step was reported as that of the statement.

**Fix.** A `DELETE` reports once, at its end, under the IDs of all runs. Until then an earlier ID is `running`, and `cancel` says that it can no longer cancel it.
A refresh that fails after a commit names that version, in `table refresh` too. `table optimize` already did.

**Cost.** None.

**Tests.** `tests/catalog/test_concurrent_write_reports.py`.
