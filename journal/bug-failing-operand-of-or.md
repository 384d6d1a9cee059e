# An operand of `OR` failed on a row that another decided

- Found by: a model tester of known bugs.
- Symptom: `g - 1 < 4 OR g = 0` overflowed for an unsigned 0, and `i NOT IN (subquery) OR x::INT = 1` failed for NaN. DuckDB answers both.
- Cause: DataFusion ignores an operand's errors only on the rows that earlier operands decide. It also moves the parts of a nested loop
  join's filter into the inputs, out of any `OR` or `CASE`.
- Fix: operands without a call, or with only widening casts, come first. If a nested loop join's filter has an `OR` or `CASE` over both
  inputs with a call on one, no such filter of that plan is split, so its calls run for each pair of rows. Operands that both have calls keep
  their written order, so a guard with a call must come first.
- An independent model tester found that the first fix covered only joins with one row, and took `g = 0e0` for a call.
- Test: `tests/test_dialect_edges.py`.
