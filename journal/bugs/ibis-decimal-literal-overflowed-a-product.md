# An Ibis decimal literal overflowed a small product

- Found by: the model that tested the fix of PYC6, FXL5.
- Symptom: with a `DECIMAL(18, 2)` of 123456.78, `price * Decimal("0.123456789012")` overflowed `DECIMAL(18, 14)`. `Decimal(0.1)`, which has 55 digits, was rounded to 38, although `docs/connectors.md` said that it is refused.
- Cause: the literal was a `DECIMAL(18, 12)`. As in DuckDB, the product of two decimals of up to 18 digits has at most 18, which left four integer digits.
- Fix: a literal whose scale exceeds Ibis's default of 3 has a precision of at least 19, so this product is a `DECIMAL(37, 14)`. Other literals keep their type.
- Rejected: the literal's own precision. With `DECIMAL(12, 12)` the product still has 18 digits, and overflows in DuckDB too.
- Cost: such products have over 18 digits. Their speed was not measured.
- Test: `test_decimal_literal_with_a_large_scale_widens_a_product` in `tests/client/test_ibis.py`.
- Ibis rounds to 38 significant digits while it builds the expression, so the backend could not tell `Decimal(0.1)` from an exact literal. Refusing all literals of 38 digits would refuse exact ones, and miss those that round to a trailing zero.
  The backend now wraps Ibis's `normalize_decimal`, and returns a rounded value as a subclass of `Decimal`, which only its own compiler refuses. The test is `test_decimal_literal_that_no_type_holds_is_refused`.
  The script expects a row for `price > Decimal(0.1)`, which no decimal type can compare exactly, and so still fails for that case.
- Open: a literal that is built before the backend is loaded is rounded already, just as it [loses its nanoseconds](../exact-connectors.md#literals-that-are-built-before-connecting). That note shows that the backend cannot fix it, and why a hook at the start of Python was rejected.
