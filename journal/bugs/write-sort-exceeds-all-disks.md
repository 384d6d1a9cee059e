# A write fails if its sort exceeds the disks of all allowed workers

- Found by: an independent model tester of writes.
- Symptom: with `--workers 1` and 64 MB of disk, `CREATE TABLE AS` of a join with 1.8 million rows failed with `Resources exhausted`, and stored nothing.
- Cause: the sort that keeps the query's row order spills only to its worker's disk, and a stage had no more tasks than workers were allowed.
- Tried: [a last run without the sort](stored-row-order.md) finished, but changed `rowid`, `first` and `last`, and was removed.
- Fix: a stage gets more tasks than workers to bound their size, and they run in [waves](../waves.md). The write's second run then succeeds.
- Test: `test_write_whose_sort_exceeds_the_disks_of_all_allowed_workers_finishes` in `tests/client/test_rerun_writes.py`.
  The tests of a second run that fails too now limit each stage to one task.
