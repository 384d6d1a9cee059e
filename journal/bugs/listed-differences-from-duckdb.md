# The listed differences from DuckDB

- Found by: the model that listed the known bugs from the manual, K18.
- Symptom: the [manual](../../docs/sql.md#differences-from-duckdb) lists 16 cases, and [the journal](../analyst-queries.md#differences-and-rare-rules-at-0fd4ad3) six forms, in which the two systems differ.
- Verdict: none is a wrong answer of coldq, so none was changed. The table gives the reason for each. Those with an example were run again on DuckDB 2.0.1; the others are judged by their descriptions.

| Reason | Cases |
|---|---|
| DuckDB contradicts itself, and coldq agrees with its ordinary form | `GROUPING SETS ((a), (t.a))` gives NULL keys there, but `((a), (a))` does not. `2 > ALL (SELECT 1) > ANY ([true])` is true, but false with parentheses. `greatest(INTERVAL 1 DAY, INTERVAL 25 HOUR)` is the value that `<` calls less. A `TIMESTAMPTZ` equals a `TIMESTAMP` in New York, but is not `IN` a subquery of it |
| coldq gives the exact value, and DuckDB an approximate or rounded one | `10 * '0.5'` is 10 there. `date_diff` of September 7 and 8 in Santiago is 0. Approximate aggregates; moments, `fill` and interval averages |
| coldq fails, and gives no value | A `DECIMAL(38, 0)` with 38 digits; a `HUGEINT` above that; `epoch_ms` of infinity |
| DuckDB fails, so it has no other value | Functions of `TIMESTAMPTZ_NS`; an aggregate as the argument of a macro with a subquery |
| The values are equal, and their type or text differs | A cast to `TIMESTAMP_S`; arrays as lists; the sign of zero; the text of a float; the name of an expression |
| SQL does not fix the value | The last bit of a float function; how often `random()` is drawn; a backslash and a quote in the text of a list, where DuckDB refused both examples that were tried |

The last item of K18, a literal of Ibis, belongs to the connectors.

- Test: none was added, since no behavior changed.
