# Slow writers starved beside frequent commits

- Found by: the models that tested histories (HIS2) and limits (LIM10). K41 was a known issue.
- Symptom: a distant client's `INSERT` timed out beside commits to other tables. A refresh of 100,000 files never committed, and a `DELETE` failed after five runs, beside insertions into their table.
- Cause: an attempt wins only if nobody commits during it, and nothing favored a writer that had lost.
- Fix: [reservations](../commit-reservations.md).
- Open: a transaction still fails if a refresh or `table optimize` changes a table that it has read. Only its user can run it again.
- Tests: `tests/catalog/test_commit_fairness.py`, and `versions/tests/fairness.rs` in `coldq-catalog`. Two older helpers, whose injected commits must win, now refuse the reservation's PUT. Their assertions are unchanged.
