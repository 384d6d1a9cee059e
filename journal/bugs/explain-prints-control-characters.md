# `EXPLAIN` printed the control characters of a shared view

- Found by: the model that tested the AWS interfaces, AWS7.
- Symptom: a literal in another user's view acted as an escape sequence in the reader's terminal.
- Cause: the plan's text bypassed the escaping of tables and messages.
- Fix: the command line escapes it too.
- Test: `tests/client/test_explain_escaping.py`.
