# Open faults of plans, input limits and outputs

No fix has been attempted for these bugs. They were found by the models that tested limits (LIM), SQL, files (FIL), the AWS
interfaces (AWS) and the clients (CLI, CON), and the causes are theirs. Each has a strict expected failure in
`tests/known_issues/`. The default run omits those marked *slow*.

| ID | Symptom | Cause | Test file |
|---|---|---|---|
| LIM13 | An aggregate of a join on a time bucket lists every pair | No aggregate moves below an equi-join | `test_plan_issues.py` |
| LIM6 | Planning hundreds of columns takes minutes | DataFusion hashes one large `CASE` repeatedly | `test_client_limit_issues.py` |
