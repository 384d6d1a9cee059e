# Archived old days stopped `table optimize`, view refreshes and `doctor`

**Found by** the model that tested the operator's tools, OPS12 and OPS13.

**Symptom.** No later day was ever sorted or stored in a view, and `doctor` exited with 1 for a healthy table.

**Cause.** Each command starts with the oldest day, and ended at its first error.

**Fix.** `table optimize` runs the steps with archived files last. A view refresh skips the partitions that cannot be planned. Both still end with the error, since their work is incomplete.
`doctor` counts a table whose first file is archived separately.

**Cost.** A view refresh plans one query for each skipped partition.

**Tests.** `tests/catalog/test_archived_upkeep.py`.
