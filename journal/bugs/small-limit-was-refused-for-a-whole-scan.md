# A filtered scan with a small limit was refused for the cost of the whole scan

- Found by: an earlier round, K53.
- Symptom: `LIMIT 10` with a filter on a large table exceeded `--max-cost` before launch, although each task stops at its first matches.
- Cause: `min_cost_dollars`, which decides the refusal, counted every byte that pruning leaves.
- Fix: it omits the share of the scans under a limit of up to 10,000 rows. The printed estimate is still that of a filter that matches nothing.
  Scaling by the filter's selectivity was rejected, since that is a guess for most filters.
- Cost: such a query whose filter matches nothing now runs until the cost limit stops it.
- Test: `test_small_limit_with_a_filter_is_not_refused_for_the_cost_of_a_whole_scan` in `tests/client/test_command_line.py`.
- Regression, a lead of the model that tested this fix: it omitted the retrieval fees too, which a scan that matches nothing incurs faster than the cost limit can stop it.
  They count again, so a small limit on such files is refused as in 75d8752 (`tests/costs/test_retrieval_refusal.py`).
