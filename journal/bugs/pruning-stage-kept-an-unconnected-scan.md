# A pruning stage kept an unconnected scan

- **Found by** TPC-H queries 2, 8, 18 and 21 in `tests/workloads/test_tpch.py`, at b2bb417c. No release had it.
- **Symptom:** planning failed with `Unsupported physical expr`.
- **Cause:** [a small input of one task now prunes in its own stage](../scans-in-sequence.md), which may scan a table that another join prunes. The output that lists the splits
  used the domain's plan from before that scan was connected to its own splits.
- **Fix:** it uses the stage's current plan.
- **Test:** those queries.
