# Ibis swapped columns

- Found by: the model that tested clients, CLI6. The model developer found the insertion by position.
- Symptom: `bid` and `ask` were swapped after their table was replaced, and with `database="mine.main"`.
- Cause: Ibis compiles a table to `SELECT *`, and labels the result by position from the schema that it read earlier. `get_schema` ignored the catalog.
  `insert` went by position as soon as one name differed, even by its case.
- Fix: The compiler selects the columns of each table and SQL text by name. Checking the result's names would have missed unions and insertions. All methods
  resolve `database` in one way. `insert` ignores case, and refuses names that contradict the positions.
- Cost: Each table is one more subquery. An expression whose table has since lost a column fails. The first version broke samples with a seed, which need the
  table itself. So does `rowid`: in an expression that reads it, only that table's filters, sorts and projections name their columns.
- Tests: `test_columns_of_a_replaced_table_keep_their_names` and `test_insert_does_not_swap_columns_whose_names_match` in `tests/client/test_ibis.py`;
  `test_ibis_takes_the_schema_of_the_catalog_that_it_names` in `test_attached_sessions.py`.
