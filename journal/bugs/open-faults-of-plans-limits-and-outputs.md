# Open faults of plans, input limits and outputs

No fix has been attempted for these bugs. They were found by the model that tested limits, and the causes are its own.
Each has a strict expected failure in `tests/known_issues/`.

| ID | Symptom | Cause | Test file |
|---|---|---|---|
| LIM13 | An aggregate of a join on a time bucket lists every pair | No aggregate moves below an equi-join | `test_plan_issues.py` |
| LIM6 | Planning hundreds of columns takes minutes | DataFusion hashes one large `CASE` repeatedly | `test_client_limit_issues.py` |
