# A lone index node started without its log

- Found by: the model that tested the store, STO7.
- Symptom: with an empty `log/` it served without the writes since its last checkpoint. Without the directory it overwrote `raft-id`, and never had a leader.
- Cause: a missing log meant a new replica, and nothing compared the log with the last applied entry.
- Fix: a database without a log directory is damage. A lone node also refuses a log that ends before `state.applied-id`, before it opens the database. A replica with peers does not make that check:
  as a leader it may apply an entry that only its followers have synced, and its recovery fetches what it lacks.
- Cost: a copy of a running lone node may be refused. The error names the file to remove to accept the loss.
- Test: `only_replica_refuses_to_start_without_its_log`.
