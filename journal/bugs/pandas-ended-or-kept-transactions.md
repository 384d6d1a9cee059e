# pandas committed a transaction, or left it committable after an error

- Found by: the model that tested the connector fixes, FXA9 and a lead. The rollback on a plain connection was found while fixing them.
- Symptom: with SQLAlchemy 1.4, `to_sql` committed the transaction of `BEGIN`, even when it raised "Table already exists". With version 2, `COMMIT` succeeded after that error.
  Either way, a preceding `DELETE` left the table empty. On a plain connection, pandas 2 rolled back after an error, so that later statements each committed.
- Cause: version 1.4 does not know of `BEGIN`, so pandas begins and commits a transaction of its own. pandas reports its own errors to no connection.
- Fix: a commit by pandas has no effect on a transaction that was open before pandas began, and its rollback only fails it.
  Creating an engine wraps `pandas.io.sql.to_sql`, so that any exception fails the transaction. A check in `has_table` would have covered only "already exists".
- Cost: creating an engine imports pandas, if it is installed.
- Tests: `test_sqlalchemy_1_neither_commits_nor_ends_a_transaction_by_itself`, `test_error_outside_the_engine_fails_the_transaction` and
  `test_pandas_does_not_end_the_failed_transaction_of_a_plain_connection` in `tests/client/test_sqlalchemy_writes.py`.
