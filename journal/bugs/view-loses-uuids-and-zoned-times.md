# A materialized view differed from its query in UUIDs and zoned times

Found by the model that tested writes: WRI6 to WRI9, and a lead.

| ID | Symptom |
|---|---|
| WRI6 | A view that was partitioned by the hash of a UUID stayed stale after an `INSERT` of uppercase text into a joined table |
| WRI7 | A zoned time became a plain one, so `clock < '13:00:00+02'` was true for `12:00:00+00` |
| WRI8 | `coalesce(id, 'none')` matched an uppercase UUID until a refresh stored it |
| WRI9 | Computed partitions compared zoned times in the reader's zone |
| Lead | A view over a UUID column with the text `n/a` could be read, but not refreshed |

**Cause.** The binder sees these types as text and `TIME`. A pass of the planner adds their rules afterwards, once for the whole statement. So the binder chose partitions on a plan
that was not yet final, and the pass then derived the view's types from a union of stored files and the query, in the reader's zone.

**Fix.** The binder runs that pass on the view's query first, in the view's zone. What follows works on plain values: the choice of partitions, the stored files and the union.
The union's columns then get the types of the query's. Whether a view reads UUIDs, which changes how subqueries and `INTERSECT` are bound, now also depends on its own tables only.

Four patches were rejected without being built: a rule for empty relations, a stored form for `UuidOrText`, a zone for each subplan, and no text in partition keys.
The last would have refused ordinary views, and still have missed a table with both UUID and text files, where the key was evaluated on the statistics of the raw text.

**Cost.** A view stores a UUID as 36 characters instead of 16 bytes, before compression. A query that converts a zoned time to text now fails at `CREATE`.

**Test.** `tests/views/test_view_types.py`.
