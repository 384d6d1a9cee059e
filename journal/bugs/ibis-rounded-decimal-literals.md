# Ibis rounded decimal literals, cut scalar times, and returned a temporary table

- Found by: the model that tested clients and connectors, PYC6.
- Symptom: `price * Decimal("0.00025")` was 0. A scalar time lost its nanoseconds, and 24:00:00 became midnight. `create_table` returned the rows of a temporary table of the same name.
- Cause: Ibis casts a decimal without a scale to `DECIMAL(18, 3)`. Scalars skipped `check_times`. The new table's name was not qualified.
- Fix: the literal's type is widened until it holds the value, so a literal that was exact keeps its type. Scalars are checked. A hidden table is read as `memory.main.name`.
- Cost: `create_table` and `create_view` list the catalog once more.
- Tests: `test_decimal_literal_*`, `test_scalar_time_that_python_cannot_hold_is_refused` and `test_create_table_returns_its_own_rows_beside_a_temporary_table` in `tests/client/test_ibis.py`.
