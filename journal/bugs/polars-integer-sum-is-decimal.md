# A sum of integers was a decimal in Polars

- Found by: the model that tested clients, CLI9.
- Symptom: `volume / volume.sum()` was 0, because Polars divides decimals at their scale.
- Cause: `to_polars` omitted the conversion that `to_pandas` has.
- Fix: Both give `int64` if the values fit.
- Cost: None.
- Tests: `test_integer_sum_is_an_integer_in_polars` in `tests/client/test_python_precision.py`.
