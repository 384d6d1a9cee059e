# UUIDs and zoned times lost their meaning in most expressions

**Found.** By a model tester who checked a documented limit. An ASOF key, a union with text, `greatest`, `unnest(list(u))` and
`UNPIVOT` missed an uppercase UUID, while `u::VARCHAR` matched one. `clock = '09:30:00+02'` matched `09:30:00+00`, and
`[clock]::VARCHAR` dropped the zone. Another tester found that one UUID file made uppercase text in a table's other files unmatchable.

**Cause.** The engine has neither type. A pass over the bound plan traced them, but only through columns, aggregates and `CASE`,
and it normalized only the other operand of a comparison. The binder removed a cast that changed no Arrow type.

**Fix.** The pass marks each text and time leaf of every expression, also in lambdas, unions and recursive tables. Text is
normalized wherever it is compared or merged with a UUID, and at the scan if some files store it as text; statistics then cannot
prune by that column. The binder leaves written casts, nested literals and times with an offset visible to the pass.
Two spellings that equal one UUID also broke the binder's own rewrites: a correlated subquery that was grouped by such text repeated
outer rows, and `INTERSECT` removed duplicates too early. In a statement that reads UUIDs, text keys of a correlated subquery therefore come
from the outer rows, at the cost of a join with their distinct values, and set operations unify their inputs first.
Types of their own in the binder would be more direct, but each Arrow type stands for one SQL type there, and kernels dispatch on it.

An offset is noticed only in the literal of a time. One in a column of text, also of the query of an `INSERT`, is dropped, as in any cast to `TIME`:
see `tests/known_issues/test_type_issues.py`.

**Test.** `tests/test_substituted_types.py`, mostly against DuckDB.
