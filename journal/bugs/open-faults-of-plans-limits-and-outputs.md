# Open faults of plans, input limits and outputs

No fix has been attempted for these bugs. They were found by the models that tested limits (LIM), SQL, files (FIL), the AWS
interfaces (AWS) and the clients (CLI, CON), and the causes are theirs. Each has a strict expected failure in
`tests/known_issues/`. The default run omits those marked *slow*.

| ID | Symptom | Cause | Test file |
|---|---|---|---|
| FIL5 | A partition filter excludes no CSV file | The provider ignores filters | `test_csv_pattern_issues.py` |
| FIL6 | A `LIMIT` on CSV files is priced as a whole scan | It ignores the limit too | the same |
| FIL7 | An archived CSV file fails after the launch | Only Parquet scans are checked | the same |
| FIL8 | An empty CSV file fails a pattern | Every file must have a header | the same |
| LIM13 | An aggregate of a join on a time bucket lists every pair | No aggregate moves below an equi-join | `test_plan_issues.py` |
| LIM6 | Planning hundreds of columns takes minutes | DataFusion hashes one large `CASE` repeatedly | `test_client_limit_issues.py` |
| LIM9 | A local CSV file with 200,000 columns aborts the client | The Parquet writer allocates 74 kB for each | the same |
| CLI15 | A large local table delays a timeout and Ctrl-C | It is encoded synchronously | the same |
