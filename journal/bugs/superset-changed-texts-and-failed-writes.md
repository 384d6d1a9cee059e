# Superset changed statements, and reported committed writes as failed

- Found by: the model that tested clients and connectors, PYC2 and PYC3, with Superset 6.1.2.
- Symptom: `INTERVAL '6.5 hours'` became 6 hours, and `IGNORE NULLS` and `TRY` were dropped. Each write committed, and then showed "no results to fetch".
- Cause: Superset sends what sqlglot generates from its parse tree, and that tree loses text. Two earlier fixes had patched single rewrites.
  Superset also fetches after every statement.
- Fix: the parser stores the source text of each statement and expression with a description of its tree. The generator emits that text while the tree is unchanged.
  The row limit wraps the query instead of replacing its `LIMIT`. `fetch_data` returns no rows after a write.
  - Always emitting the statement's text would drop the filters of row-level security. With them, only the clauses around the expressions are generated.
  - Superset authorizes what sqlglot has parsed, so comments that two parsers may end differently are replaced.
- Superset generates a chart's custom SQL that has a comment in its generic dialect, which no engine spec can replace. The spec wraps Superset's private factory of generators, so that a tree of this dialect gives its text without comments.
  Hiding the comments from Superset would have passed the text on with them, and a last `--` could then disable the SQL behind it.
- Cost: *Format SQL* changes nothing. `0x10`, which the dialect had converted, is refused as in other clients.
- Tests: `tests/client/test_superset.py`, on stubs. The tester's scripts pass with the real Superset.
