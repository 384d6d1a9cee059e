# One restored replica replaced the confirmed writes of its group

- Found by: an independent model tester of the operator's tools. e11a78a has it too.
- Symptom: a cloud was restored from backup 1, and confirmed 200 PUTs. One index node was then restored from the newer backup 2. The 200 objects
  were gone and the abandoned ones were back, without an error.
- Cause: the restored group reused the terms of the abandoned history. Raft orders logs by term and index, so the abandoned log could be the latest.
- Fix: a replica that has data and finds no running voter at its start adopts the Unix time in seconds as its lowest term. The abandoned log is then
  behind, and the existing check for conflicting applied entries rebuilds it. A clock that is wrong only gives the old behavior, since Raft is safe with any higher term.
- Rejected: a random ID of each history in the log. It needs a new directory format, and cannot say which of two histories the operator kept.
- Limits, from reading: the clock was set back, or `accept-index-loss` ran between the two backups, which adds 2^32 to the abandoned terms.
  The disk of an earlier cloud at the same addresses still keeps a new cloud from starting.
- Cost: one more synced vote per replica when a whole group restarts, and four more bytes per encoded term. No format changed. It was not timed.
- Test: `replica_from_before_a_restore_of_all_replicas_is_rebuilt` in `crates/coldq-store/tests/cluster/index_recovery.rs`.
  `tests/known_issues/test_startup_issues.py` has the earlier cloud's disk as an expected failure.
