# SQLAlchemy rounded decimals

- Found by: the model that tested clients, CLI10.
- Symptom: `Numeric()` stored 3.1306 as 3.131. One `Decimal(1) / 3` rounded the other rows of its insertion. `price // Decimal("0.01")` was one too low for a tenth of the prices.
- Cause: `NUMERIC` alone is `DECIMAL(18, 3)`. Decimals that need over 38 digits together become `DOUBLE`s. `/` divides `DOUBLE`s.
- Fix: A decimal type without a precision is refused, since no type holds every decimal. Such an insertion passes its decimals as text, and the engine converts each to
  the column's type. A list parameter or a local table has no such target, so it is refused. `//` corrects the quotient by the exact remainder.
- Cost: `//` of decimals, or of operands without a declared type, is a `HUGEINT`, and NULL for a zero divisor.
- Tests: `test_decimal_without_a_precision_is_refused`, `test_inserted_decimal_does_not_depend_on_the_other_rows` and `test_floor_division_of_decimals_is_exact` in
  `tests/client/test_sqlalchemy_writes.py`; `test_decimal_is_not_rounded_because_of_its_neighbors` in `test_python_precision.py`.
