# The projected cost of short queries was wrong

**Found by** the review of the documented promises, K48.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| 10 to 19% low for tasks of 10 ms | The losing twin was charged until the winner's report, although it runs until its claim and its commit return | It is charged a worker's exit too | `raced_query_with_short_tasks_reports_90_percent_of_its_cost` in the simulation |
| 30% high for a detached scan of small files | The two coordinators without a task were charged the reads of the third | A worker without a scan is charged only polls | `tests/costs/test_detached_cost.py` |
