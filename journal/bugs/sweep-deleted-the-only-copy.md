# A sweep deleted the only copy of a live block

- Found by: the model that tested the store, STO1 and STO2. K6 was known.
- Symptom: objects were destroyed with no lost disk. In STO1 a node adopted a file, its sweep deleted it, and the delayed `MoveCopy` then committed, so the old holder swept its own.
  In STO2 the index was restored to before some moves, and sweeps deleted the moved files: 26 to 30 of 48 objects on 12 nodes. In K6, blocks that were recoded after the backup gave errors until 11 nodes were healthy.
- Cause: a sweep trusted one record. It deleted every file that the index did not assign to its node, even if the index's holders had none.
- Options: a deadline on `MoveCopy` does not cover a command that was accepted in time and commits slowly, nor a restore. Never deleting a live block's file leaks a disk's worth after each outage.
- Fix: the sweep asks the index which block owns each such file. If a live one does, it first has the indexed holders read and verify theirs. If one lacks its file, or is down, this node
  records itself as the holder, or sends the file if it already holds another of that block. If it gets no answer, the file stays.
  A node refuses to verify a file about which it is deciding; otherwise both ends of a late move could verify each other and then delete.
  Every node reconciles when a connection to the index ends, since the index may have been restored. A failed read of a narrow block asks all reachable nodes for its successor's files.
- Cost: a returning node's stale files each cost their holders one read. A restart of an index node costs each store node one listing of its inventory.
  After a restore or a late move, the affected objects give errors until the sweep of the node that has the file.
- Tests: the first two in `crates/coldq-store/tests/cluster/index_restores.rs`, and `index_that_is_restored_to_before_the_recoding_finds_the_new_files_after_a_sweep`, which now reads with ten nodes.
