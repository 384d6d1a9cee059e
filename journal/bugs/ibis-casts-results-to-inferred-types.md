# Ibis results were cast to types that could not hold them

- Found by: the model that tested clients, CLI16. The model developer found the rounding.
- Symptom: `price * 0.5`, `ts - venue_ts`, `date - date` and `epoch_seconds()` raised an Arrow error after the query. A decimal times a float was rounded to the decimal's scale.
- Cause: Ibis gives arithmetic the type of an operand, and the backend cast each result to that.
- Fix: Decimals, floats, timestamps and durations keep the engine's precision, in all four outputs. The choice depends only on the types. `epoch_seconds` rounds down in SQL.
- Cost: A result's types may differ from the expression's `schema()`. The mean of a decimal is a float.
- Tests: `test_arithmetic_is_not_cast_to_the_type_of_an_operand` in `tests/client/test_ibis.py`.
