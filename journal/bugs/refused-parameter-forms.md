# Two forms of parameters were refused

- Found by: independent model testers of the clients.
- Symptom: a pandas series of Arrow maps raised `TypeError`. `SELECT id, id % ? FROM t GROUP BY ROLLUP(id % ?, id)` is refused.
- Cause and fix of the first: `tolist` turns a map into a list of tuples. A series of a nested Arrow type is now converted by PyArrow.
- Open, the second: `id % $1` and `id % $2` are different expressions with equal values. The selected one may mean the key, or be computed from the key `id`, and the two
  differ in a subtotal's row. The binder refuses every such pair. `$1` in both places works.
- Tests: `test_pandas_series_of_maps_is_a_list_of_maps` in `tests/client/test_series_parameters.py`, and `tests/known_issues/test_parameter_issues.py`.
