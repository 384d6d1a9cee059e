# Superset turned `~` into a match of the whole text

- Found by: the model that tested the connector fixes, FXA10, with Superset 6.1.2.
- Symptom: `symbol ~ '^A'` counted no rows.
- Cause: Superset's sqlglot 28 follows DuckDB 1. In coldq and DuckDB 2, `~` matches any part.
- Fix: the package registers a subclass of that dialect, which parses `~` as `regexp_matches`. A comparison of 45 expressions before and after
  the rewrite found three more wrong answers, which it also fixes: `0x10` became 0, `list_sort(x, 'DESC')` lost its order, and `a !~ b IS NULL` its precedence.
- Cost: none. The project's test patches its newer sqlglot to behave as version 28. The tester's script was rerun with the real Superset.
- Test: `test_limited_query_has_the_rows_of_its_text` in `tests/client/test_superset.py`.
