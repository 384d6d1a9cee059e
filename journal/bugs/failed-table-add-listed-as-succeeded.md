# A failed `table add` was listed as succeeded

- Found by: a review of the known issues, K51.
- Symptom: `history` showed the outcome of the indexing query. After Ctrl-C, `table add`, `refresh` and `remove` ended without saying whether they had committed.
- Cause: those queries were no writes, and the commands had no handler for SIGINT.
- Fix: the queries are writes, and get the command's outcome. The commands treat an interruption as statements do: nothing is committed after it, and a commit that has begun gets 2 s.
- Cost: one PUT for each indexing query.
- Limit: if a refresh of several tables commits some, the successful queries of the refused ones show that commit too. A query that fails before its first attempt still has no timeline.
- Tests: `tests/catalog/test_indexing_history.py`.
