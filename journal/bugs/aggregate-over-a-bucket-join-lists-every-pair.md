# An aggregate over a join on a time bucket listed every pair

- Found by: the model that tested limits, LIM13.
- Symptom: `count(*), sum(q.bid)` over a join on `(symbol, second)` listed 35 billion pairs for a day's top symbol, and timed out.
- Cause: only a join with two bounds could become a `BandAggregateExec`.
- Fix: the planner adds `left <= right AND left >= right` on one key of an equi-join, and keeps all keys. The band aggregate's rules
  for NULLs, outer joins, `DISTINCT` and errors then apply unchanged. It does so if the estimate has four pairs for each row of the larger
  input, and listing them would cost more than the band. Aggregating one input first was not built, since it would repeat those rules.
- The estimate: statistics hide skew, so the ordinary estimate had one match for each quote. If a key is rounded in both inputs, and every
  other key has 100 rows for each value, a tenth of the pairs of a bucket are assumed to match. A hundredth, the square of the most frequent
  value's share, was tried first and missed the reported case. Row groups of 60 rows made a unique key seem to repeat, so a million pairs are required too.
- A band aggregate now keeps the partitioning of its join, so groups by a join key need no second exchange.
- Still listed: the pairs of a skewed join whose bucket is a stored column, of a join with a further condition, and of a call that reads both inputs.
- Tests: `tests/joins/test_many_to_many_aggregates.py`. 131 random queries that took the new plan had DuckDB's answer.

CPU seconds of the workers, in release builds on one shared machine. The first row is one run, and the others are the range of three.

| Generated ticks | Bucket and group key | Hash join | Now |
|---|---|---|---|
| 49 million quotes of one symbol; 8.8 billion pairs | second, none | 47.9 | 2.3; 2.1 when written as a band |
| 30 million quotes of all symbols | minute, `q.bid_size` | 31.1 to 37.4 | 3.6 to 4.0 |
| The same | second, none | 2.1 to 2.4 | 2.6 to 2.7 |
| The same | second, `t.symbol` | 2.3 to 2.5 | 2.6 |

The last two rows are the cost: near the threshold, the band takes up to a fifth more. A bucket of a millisecond keeps the hash join.

That choice caused a regression, [FXM1](band-aggregates-were-slower-than-their-pairs.md).
