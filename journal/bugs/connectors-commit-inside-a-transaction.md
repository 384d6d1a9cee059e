# SQLAlchemy 1.4 and JupySQL committed inside a transaction

- Found by: the model that tested clients, CLI4, CON1 and CON2. The model developer found the implicit rollback and the case of a DB-API connection.
- Symptom: After `BEGIN`, a `DELETE` survived `ROLLBACK`. An interrupted notebook cell lost its time zone and its temporary tables.
- Cause: The libraries ended the transaction by themselves. SQLAlchemy 1.4 commits after each write, and rolls back after an error, so that later statements
  commit one by one. JupySQL commits after each statement unless the dialect has the level `AUTOCOMMIT`. SQLAlchemy replaces a connection after `KeyboardInterrupt`.
- Fix: The dialect turns off 1.4's autocommit, declares `AUTOCOMMIT`, and reports no error as a disconnection. The implicit rollback leaves the transaction open
  and failed. For a plain DB-API connection JupySQL has no such switch, so `commit` ignores a call from its module.
- Cost: That last case depends on the name of a JupySQL module, which its test checks.
- Tests: `test_sqlalchemy_1_neither_commits_nor_ends_a_transaction_by_itself` and `test_interrupt_keeps_the_connection_with_its_settings` in
  `tests/client/test_sqlalchemy_writes.py`; `test_jupysql_commits_a_transaction_only_at_its_commit` in `test_python_conventions.py`.
