# A promotion ignored unseen files beside inserted rows

**Found by** the model that tested the newest fixes of tables and catalogs, FXI6.

- **Symptom.** `table promote --partition` succeeded although no refresh had seen a file of that partition, if the table had only inserted rows.
- **Cause.** A table without listed or remembered files was taken for one from `CREATE TABLE`. The model in `checks/tables` had copied that rule.
- **Fix.** All four callers use `is_created_table`, which also checks the table's URL. The model has no such exception any more.
- **Test.** `test_promotion_refuses_an_unseen_file_if_the_table_has_only_inserted_rows`.
