# `DELETE` ignored a temporary table's input in another catalog

**Found by** the model that tested the newest fixes of tables and catalogs, FXI8.

- **Symptom.** `DELETE FROM t WHERE id NOT IN (FROM x)` committed although another client had changed `mine.known`, from which `x` was computed.
- **Cause.** Only the read log's entries of the written catalog were checked.
- **Fix.** Just before its commit, a `DELETE` loads the latest version of each other catalog that its definitions have read, and compares it.
- **Limit.** No commit spans two catalogs, so a change there between that check and the commit goes unnoticed.
- **Open.** A definition that is inlined into the `DELETE`'s query is not in the log. Its input in another catalog is then unchecked, like a table that the statement names. Checking all of the statement's reads there was rejected without a trial: any write to the shared catalog's inputs would fail a `DELETE` in an attached one, and the last moments before the commit would stay unchecked. The expected failure is in `tests/known_issues/test_table_upkeep_issues.py`.
- **Test.** `test_deletion_checks_the_input_of_its_temporary_table_in_another_catalog`.
