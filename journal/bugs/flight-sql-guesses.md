# Flight SQL guessed schemas, executions and message sizes

- Found by: the model that tested clients, CLI18 and two leads.
- Symptom: `adbc_execute_schema` invented columns for invalid SQL and `PIVOT`. An update with zero rows of parameters ran once. Adjacent large rows exceeded ADBC's message limit.
- Cause: An unknown schema was replaced by a placeholder, or by that of an earlier plan. No rows were taken for no parameters. The encoder splits by the mean size of a row.
- Fix: An unknown schema is omitted, except for Java clients: JDBC would run the query as an update. Only a binding without columns runs once. A batch is halved until
  each part has at most 1 MiB or one row.
- Cost: JDBC is recognized by its user agent, and has still not been run.
- Tests: `test_schema_of_a_statement_is_right_or_missing`, `test_update_with_no_row_of_parameters_does_not_run` and `test_adjacent_large_rows_fit_the_message_limit`
  in `tests/client/test_flight_sql.py`.
