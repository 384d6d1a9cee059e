# Open: one small epoch time

**Found by** the model that tested the newest fixes of tables and catalogs, FXI7. Its expected failure is in `tests/known_issues/test_table_upkeep_issues.py`.

- **Symptom.** After one value such as 1000 among epoch milliseconds, each later day needs a decision, until `--day-column` is stored.
- **Cause.** Both bounds also fit nanoseconds since midnight.
- **Rejected without a trial.** Trusting the larger bound: a file of times of day that ends between 00:16:40 and 01:08:22 would then hide a redelivery, which widens [ADM1](guesses-about-integer-times-removed-questions.md).
  Trusting no integer that fits both: that closes ADM1, but every table of epoch seconds or milliseconds would need `--day-column`. The two inputs have the same statistics, so a rule can only choose which one it gets wrong.
