# JupySQL reported an error for a committed write

- Found by: the model that tested clients, CON9.
- Symptom: with `%sql connection`, each write committed and then failed its cell, so a retry stored the rows twice.
- Cause: JupySQL fetches after every statement. DB-API prescribes an error for that, and JupySQL ignores it only if it has one of two texts.
- Fix: the message starts with one of them, "no results to fetch".
- Cost: none.
- Test: `test_jupysql_reports_no_error_for_a_write_on_a_connection_object` in `tests/client/test_python_conventions.py`.
