# Text in compared tuples

**Found** by a comparison with DuckDB: 13 of 1,314 statements with lists of tuples differed, such as `(v, e) IN ((2.5, 0), ('3', 0))`.

**Cause.** DuckDB gives a tuple's field the type `VARCHAR` as soon as one of its values is text, and then compares the printed values. So `(3.0::DOUBLE, 1) = ('3', 1)` and
`(TIMESTAMP '2026-03-08', 1) = ('2026-03-08', 1)` are false. coldq converted the text, as both engines do outside tuples, and found a match.

| Option | Assessment |
|---|---|
| Compare as text too | `(symbol, date) IN (('A', '2026-03-08'))` would prune no day, and a user who writes a date for a timestamp would silently get no row |
| Refuse all such text | Breaks that common form, whose answer was right |
| **Refuse unless both readings agree** | They do if the other values have one type that is no float, and each text is a constant in that type's printed form |

DuckDB refuses `<` between such tuples, so that keeps converting the text.
