# A view of an attached catalog was refused for `FROM 't'` or `main.t.column`

- Found by: a review of the known issues, K55.
- Cause: qualifying a view's names needs their positions, and the parser gives a string none. And `main` before a table's name in a column meant the shared catalog, instead of the schema that each catalog has.
- Fix: such a string first becomes an identifier. `main.t.column` matches `t` of any catalog, as in DuckDB, so it is ambiguous beside two of them.
- Test: `test_names_resolve_as_in_duckdb` in `tests/catalog/test_attached_catalogs.py`.
