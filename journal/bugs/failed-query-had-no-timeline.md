# A query that failed early had no timeline

- Found by: the model that listed the known bugs, K51 and K80.
- Symptom: `--timeline` wrote no file if the query failed before it had reported an attempt, and the error advised running it with `--timeline`.
- Cause: an empty list of attempts was taken for a query that had not recorded them.
- Fix: that holds only for a query that succeeded. A failed one gets its page, with the summary and no bars.
- Test: `test_query_that_no_worker_starts_has_a_timeline`. The tests of timeouts on two workers now require an attempt on the page.
