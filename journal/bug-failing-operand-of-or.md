# An operand of `OR` failed on a row that another decided

- Found by: a model tester of known bugs.
- Symptom: `g - 1 < 4 OR g = 0` overflowed for an unsigned 0, and `i NOT IN (subquery) OR x::INT = 1` failed for NaN. DuckDB answers both.
- Cause: DataFusion ignores an operand's errors only on the rows that earlier operands decide. It also moves the parts of a nested loop
  join's filter into the inputs, out of any `OR` or `CASE`.
- Fix: operands without a call, or with only widening casts, come first. Operands that both have calls keep their written order, so a
  guard with a call must come first. Under an `OR` or `CASE` over both inputs of a nested loop join, a call that can fail and follows
  another operand stays in the filter. `fallibility.rs` lists the calls that cannot fail.
- Cost: the listed calendar functions count as
  infallible, though they can fail at the limits of a timestamp's range.
- An independent model tester found that the first fix covered only joins with one row, and took `g = 0e0` for a call.
- An independent model tester of operators found that the second fix ran every call for each pair. A join of 20,000 and 10,000 rows on
  `lower(trim(a.name)) = lower(trim(b.name)) OR a.id = b.id` exceeded 30 s. It now takes 0.6 s.
- Tests: `tests/test_dialect_edges.py`, `tests/test_join_guards.py`.

Another model tester found that a guarded `TIMESTAMP` of the year 9999 still failed a join with a `TIMESTAMP_NS`: a cast to the common type
counted as infallible, although nanoseconds have the smaller range. Test: `tests/test_guarded_timestamp_casts.py`.

That left a regression: a guarded call that can fail, as in `a.id = b.id OR a.text::INT = b.number`, ran for each pair of rows. Its input
now evaluates it under `TRY`, and the join evaluates it again only on a row for which it failed, where it raises the error unless a guard
excludes the pair. That join of 20,000 and 3,000 rows took 7.4 s, and takes 0.3 s, both on a loaded machine. `TRY` is slow on a batch
with a failing row, so the call stays in the join if the other input has fewer than 200 estimated rows.
Test: `tests/test_join_guards.py`.
