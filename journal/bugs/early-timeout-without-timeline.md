# A query that timed out after a slow read had no timeline

- Found by: `test_failed_query_has_statistics_and_a_timeline` on a loaded machine.
- Cause: a read of 0.4 s makes a timeout of 6 s due 2.3 s before the deadline, to leave time for its commit. The diagnosis first listed the query later than that.
- Fix: a query that records a timeline is first listed a second before the earliest time at which its timeout can be due.
  Other queries save those requests, so their error may then name no stage.
- Test: `test_timeout_that_slow_reads_bring_forward_has_a_timeline` in `tests/client/test_client_guarantees.py`.
