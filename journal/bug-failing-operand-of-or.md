# An operand of `OR` failed on a row that another decided

- Found by: a model tester of known bugs.
- Symptom: `g - 1 < 4 OR g = 0` overflowed for an unsigned 0, and `i NOT IN (subquery) OR x::INT = 1` failed for NaN. DuckDB answers both.
- Cause: DataFusion ignores an operand's errors only on the rows that earlier operands decide. It also moves the parts of a nested loop
  join's filter into the inputs, out of any `OR` or `CASE`.
- Fix: operands without a call come first. If a plan filters by a subquery of one row with a call under `OR` or `CASE`, no filter of a
  nested loop join in it is split. Operands that both have calls keep their written order, so a guard with a call must come first.
- Test: `tests/test_dialect_edges.py`.
