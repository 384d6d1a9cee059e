# Open faults of plans, input limits and outputs

No fix has been attempted for these bugs. They were found by the model that tested limits, and the causes are its own.
Each has a strict expected failure in `tests/known_issues/`.

| ID | Symptom | Cause | Test file |
|---|---|---|---|
| LIM6 | Planning 200 correlated subqueries takes 2 to 3 CPU seconds | Each adds a join of all earlier columns; see [the partial fix](planning-hundreds-of-columns.md) | `test_client_limit_issues.py` |
