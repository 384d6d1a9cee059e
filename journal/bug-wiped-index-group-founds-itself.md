# An index group that had lost all its replicas started again as a new one

**Found by** an independent model tester of the operator's tools, by reading. With more than three index nodes, the
group then lacked the directory rows that lead listings to the keys of other groups.

**Cause.** Three empty replicas were taken for a new cluster.

**Fix.** Before it founds a group, its first node asks the index nodes outside the group whether they hold objects. If
one does, the group waits for `accept-index-loss`, after which its listings ask all groups. A node that does not answer
in 3 s counts as empty, so that a new cluster can start without it.

**Test.** `crates/coldq-store/tests/cluster/index_recovery.rs`:
`group_that_has_lost_all_replicas_waits_for_the_operator_and_then_lists_the_other_groups`.
