# One index history looked like two

**Found by** reasoning about the conflict rule (K42), and by the model that tested the store (STO8), with packet filters and one restart of the index.

**Symptom.** An index group waited for the operator, and named different histories on all three nodes. Removing all named directories would have deleted the group.

**Cause.** Two replicas held an uncommitted entry, and the third had a later leader's entry at that index. A fork whose directory replaced the confirming leader's leaves the same log IDs.
The message named each node whose removal would end the conflict, and any one does.

**Fix.** Log IDs cannot tell the two cases apart, but the entries can. A leader now accepts writes only after its blank entry is committed. Within one history, one side of the conflict then
has only blank entries. A replica of that side is discarded and rebuilt, if both peers hold its last write and its last applied entry. That loses no write, whichever history it is from.
Letting Raft decide was rejected: the third replica can win, and replace entries that were confirmed in the case of a fork.

The first version looked only at the third log. The model found the reverse case at its 9,617th seed: the pair shares a blank entry, and the third has an uncommitted write.

If both sides have writes of their own, or the third has applied one, the operator still decides. The message names that node alone, and says how to keep its history and how to abandon it.
Logs that an earlier release left can have such writes within one history.

**Tests.** `every_conflict_within_one_history_discards_one_replica_and_no_write`, a model with partial replication; `replica_is_discarded_for_its_blank_entries_only_if_both_peers_have_its_writes_and_commits`;
`tests/stand_ins/test_index_conflicts.py`.

**Not changed.** A restarted replica still waits while a peer is down, because its disk may be an old copy.
