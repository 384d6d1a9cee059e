# `to_sql` over ADBC dropped the table and then failed

- Found by: the model that tested clients, CLI3.
- Symptom: `if_exists="replace"` committed `DROP TABLE`, and `"delete_rows"` its `DELETE`. The ingestion that followed always failed.
- Cause: `coldq serve` has neither ingestion nor transactions that span calls, and pandas relies on a rollback.
- Fix: `ingestion.rs` refuses the statement when it is the first of its connection after a lookup of that table by name, which is the order of
  pandas' calls. [The options](../exact-connectors.md) include ingestion, which would not have been enough.
- Cost: A program that looks one table up and then drops it through ADBC is refused too, and must write `DROP TABLE IF EXISTS`. Connections are told apart
  by their TCP address, so a reconnection between the two calls would escape the guard.
- Tests: `test_to_sql_is_refused_before_it_empties_the_table` in `tests/client/test_flight_sql.py`.
