# Open: a backup of the previous release, and one small epoch time

**Found by** the model that tested the newest fixes of tables and catalogs. Each has an expected failure in `tests/known_issues/test_table_upkeep_issues.py`. The fixes below were rejected without a trial.

| ID | Symptom | Cause | Rejected fix |
|---|---|---|---|
| FXI1 | A copy obeys a stored `--missing-files drop`, and loses a day that was promoted later | The versions of 75d8752 do not name their catalog, so they count as not copied. Its commit in a copy also drops `last_copied_number` | Counting them as copied: after the upgrade, every nightly job that relies on the stored choice would fail until someone refreshes by hand |
| FXI7 | After one value such as 1000 among epoch milliseconds, each later day needs a decision | Both bounds also fit nanoseconds since midnight | Trusting the larger bound: a file of times of day that ends between 00:16:40 and 01:08:22 would then hide a redelivery |
