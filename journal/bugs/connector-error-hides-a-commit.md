# Errors of Ibis and Flight SQL hid a commit

- Found by: the model that tested clients, CLI14, and its lead about Flight SQL.
- Symptom: `create_table` raised a plain error after it had replaced the table. The error of a Flight SQL text omitted what its earlier statements had committed.
- Cause: Ibis reads the new schema with a second query. The server did not listen to the text's changes.
- Fix: Both errors name the commits, as those of `Connection.sql` do. So do those of `create_view`.
- Cost: None.
- Tests: `test_error_after_a_creation_names_its_commit` in `tests/client/test_ibis.py`; `test_error_names_the_commits_of_earlier_statements` in `test_flight_sql.py`.
