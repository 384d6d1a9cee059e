# An open band evaluates a guarded cast

**Found by** the model that tested limits, LIM12. `b.v >= a.lo AND (a.is_open OR b.text::BIGINT < a.hi)` raised a conversion error, where DuckDB has an answer.

**Cause.** The rewrite into a band guards the operand on the side of the test with a `CASE`. It computed the other operand for all of its input's rows.

**Fix.** It leaves the condition alone if that operand has a call that can fail, by the definition in `fallibility.rs` that join keys and projections use.
**Cost:** such a join compares all pairs of a key. A shift of a time can overflow, so it counts too, unless another bound has the same operand.

The planner's other four checks were read again, and were not merged with this one. Each accepts less, and for a further reason: a condition that is copied or moved must also treat equal values alike,
and the operands of `OR` keep their order unless one has no call at all.

**Test.** `test_earlier_operand_of_or_guards_a_cast_in_a_band`.
