# An error of a connector left its transaction valid

- Found by: the model that tested clients, CLI5, and its lead about Ibis `insert`.
- Symptom: After `BEGIN` and a `DELETE`, an insertion failed while its values were converted. `commit` then stored an empty table.
- Cause: Only errors inside `Connection.sql` failed the transaction.
- Fix: `Connection._guard_call` encloses each call of the connection, the cursor and the Ibis backend. The dialect uses SQLAlchemy's `handle_error` event.
  That omits compilation, so the compilers find their connection through the `before_execute` event.
- Cost: A failed fetch now fails the transaction. Looking up a table that does not exist, or reading a saved `Result`, does not.
- Tests: `test_error_outside_the_engine_fails_the_transaction`, `test_conversion_error_fails_the_transaction` and
  `test_error_of_the_backend_fails_the_transaction` in `tests/client/`.
