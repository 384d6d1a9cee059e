# `DELETE` accepted a query as its condition, and refused valid ones on a part

Found by the model that tested writes: WRI13, and two of its leads. The tests are in `tests/writes/test_deletes.py` and `test_rows_that_stay.py`. No fix has a cost.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `DELETE FROM t WHERE SELECT true` deleted all rows. DuckDB reports a syntax error | The rewrite to a query put the condition in parentheses, which made it a subquery | It is the operand of `true AND` in them | `test_invalid_statements_change_nothing` |
| `main.t.id = 1` on a sorted part failed with an error about `rowid` | The table of the part's sources had no catalog name | Both tables get their qualifiers from one function | `test_conditions_see_the_sorted_part_and_not_its_sources` |
| An unused view or `WITH` table with `random()` gave the same error | The check covered every shared plan of the text | It covers those that the condition reads | `test_unused_random_view_does_not_prevent_a_deletion_from_a_part` |
