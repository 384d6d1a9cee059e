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

## A group that was idle since the fork

One directory of a fork, beside two that have committed nothing since, only extends their logs. The fork's writes and deletions appeared.
The same three disks arise in one history, from a backup that stopped one node at a time, or when one replica was down and another returns with an old copy. There the group must follow the longest log.
So the index alone cannot decide, and waiting in both cases would have stopped the documented restore.

**Fix.** Each replica tells the first five store nodes the terms of its group's leaders, within 0.2 s of a new one. A starting replica whose last write is from a leader that neither peer has seen
is followed only if one of those nodes knows that term. Otherwise the group waits, and the error names both choices. A restore of another cloud's backup needs no confirmation if two replicas have its last leader.
Delaying a new leader's writes until its term is recorded was rejected: it would slow every failover, and a missing record only makes the group wait.

The test of the second choice found that `accept-index-loss` let two replicas with older logs elect each other, against the source that it had chosen. With all three present, they now recover from that source.

**Cost.** An empty file on five store nodes for each election. In the ambiguous state, a start needs one of them.

**Limit.** Store nodes without any record, because their disks are new or have only run an earlier release, object to nothing.

**Regression.** The model that tested this fix (FXO2) made three clouds with one history wait. A leader that committed only its blank entry no longer counts (`leader_of_one_replica_counts_only_if_it_has_written`),
and a silent store node no longer blocks a group if the others have no records. A restore still waits if its store nodes were copied before a new leader wrote, and one index node after: those disks are a fork's.

**Second regression.** The model that tested that change (FXR2) gave one of three store nodes a new disk, and started the other two 12 s later. Its reply decided for both, so the group followed a fork, and 12 of 12 confirmed objects had the fork's bytes.
Now a majority of the recording nodes must say that they have no records (`unknown_leader_is_followed_only_if_a_majority_of_store_nodes_has_no_records`). Without such a majority, the group waits for the silent nodes.

**Tests.** `fork_of_an_idle_stopped_cluster_is_not_followed`, which was an expected failure; `fork_of_an_idle_stopped_cluster_is_followed_at_the_operators_request`;
`stopped_cluster_follows_its_own_leader_that_only_one_replica_knows`.
