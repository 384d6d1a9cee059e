# SQLAlchemy's `//` repeated its operands, and failed for infinity

- Found by: the model that tested the connector fixes, FXA7. The failures were a regression of the fix for decimals.
- Symptom: `random() * 100 // 10` gave fractions and negative numbers. `amount // size` failed for a size of 0, and any NaN or infinite operand failed.
- Cause: the SQL template names each operand several times, and computed a `HUGEINT`, which has no infinity.
- Fix: operands with a call are bound once, by a lambda's parameter. Searching for `random` instead was built first, and missed macros.
  The quotient of decimals is a `DOUBLE` again, computed exactly.
- Cost: a quotient of decimals above 2^53 is an error, since no type has both more digits and infinity. Integers stay exact at any size.
  With the lambda, a sum over 2 million rows took 0.70 s instead of 0.28 s for integers, and 1.34 s instead of 0.57 s for the decimal template (one run each, unoptimized build).
- Tests: `test_floor_division_*` in `tests/client/test_sqlalchemy_writes.py`.
