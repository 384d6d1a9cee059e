# A NULL struct in a series parameter became a struct of NULLs

**Found.** By an independent model tester of the clients. `count` over a Polars series or Arrow array of `{"a": 1}` and NULL was 2. The second release gave 1.

**Cause.** PyArrow's struct scalar is a mapping even if it is null.

**Fix.** A null struct scalar is unwrapped to `None`.

**Cost.** One type check for each value.

**Test.** `test_null_struct_of_a_series_parameter_stays_null` in `tests/client/test_python_precision.py`.
