# `EXCLUDE` ignored the catalog of a column

**Found by** the model that tested the newest fixes of tables and catalogs, FXI3.

- **Symptom.** `* EXCLUDE (mine.main.t.price)` removed the column of the shared table `t`, and `t.price` removed that of only one of two tables `t`.
- **Cause.** Only the last qualifier was compared, and only the first match was removed.
- **Fix.** All qualifiers are compared, and every match is removed, as in DuckDB. `mine.t.price`, which DuckDB refuses there, names the catalog as it does in an expression.
- **Test.** `test_names_resolve_as_in_duckdb` in `tests/catalog/test_attached_catalogs.py`.
