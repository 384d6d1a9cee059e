# `ANY` and `ALL` of a list were refused for most operators

- Found by: the model that fixed the SQL binder, by comparing with DuckDB.
- Symptom: `x > ANY([1, 2])` and `x = ALL(l)` failed with "not supported".
- Cause: only `= ANY` and its negation `<> ALL` were bound, as a membership test.
- Fix: the other operators compare each element, and test whether `true` is among the results. The plans of accepted queries do not change.
- Test: `tests/test_quantified_lists.py`.
