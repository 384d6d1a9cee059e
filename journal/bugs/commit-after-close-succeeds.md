# `commit` returned normally after `close` had rolled back

- Found by: the model that tested clients, CLI13.
- Symptom: One thread's `commit` confirmed rows that another thread's `close` had discarded.
- Cause: `commit` saw no transaction, and did nothing.
- Fix: It raises `InterfaceError` on a closed connection, and checks that after it has looked for the transaction.
- Cost: None.
- Tests: `test_commit_after_close_is_an_error` in `tests/client/test_transactions.py`.
