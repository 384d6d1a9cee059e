# `close` in another thread let a statement of the transaction commit

- Found by: the model that tested clients and connectors, PYC4.
- Symptom: after `BEGIN; DELETE`, a `close()` during the conversion of an `INSERT`'s table rolled back the `DELETE`, and the `INSERT` committed alone.
- Cause: the connection was checked before the conversion, and the statement then found no transaction.
- Fix: it is checked again after the conversion. That leaves a short race, so the session also checks a closed flag after it has looked for the transaction.
- Cost: none.
- Test: `test_statement_does_not_commit_by_itself_after_close_has_ended_its_transaction` in `tests/client/test_transactions.py`.
