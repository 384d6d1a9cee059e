# A stopped index followed another history

- Found by: known as K2; the model that tested the store reproduced it.
- Symptom: if two of a group's three directories came from an abandoned history, the third was discarded, and its confirmed objects vanished.
- Cause: two replicas outvoted the third even if all three had just started. Those disks have two readings: one foreign directory, or two.
- Fix: only a pair with a replica that has been running outvotes another. Otherwise the group waits, and names the node that differs.
- Cost: a stopped cluster that gets one foreign directory now waits for the operator, where it rebuilt that replica by itself.
- Test: `two_directories_of_a_fork_do_not_outvote_the_third_in_a_stopped_cluster`.
- Replaced test: `tests/stand_ins/test_index_histories.py` required that automatic rebuild. It now requires the wait, the node's name, no discarded replica, and the same rows once the directory is removed.
  A model that checked it noted that the store nodes' `index_id` could identify another cloud's directory, though not a restored one. That is unused: one rule covers both, at the cost above.
  It also found that `cloud up` did not wait for its nodes' exit if it was stopped before it was ready. It now does, [and only for theirs](early-stop-waited-for-an-inherited-child.md).

## Open: a group that was idle since the fork

One directory of a fork, beside two that have committed nothing since, only extends their logs. The fork's writes and deletions appear.
The same three disks arise in one history, when one replica was down during those writes and another returns with an old copy. There the group must follow the longest log, or lose confirmed writes:
`nodes_with_old_copies_of_their_disks_lose_nothing` is that case. So the index alone cannot decide.

Untried: store nodes could record each leader that they have used, and the group could wait if its longest log has a leader that none of them knows. That makes a restart depend on the store nodes,
and makes a deliberate restore of another cloud's backup need a confirmation. The expected failure is `fork_of_an_idle_stopped_cluster_is_not_followed`.
