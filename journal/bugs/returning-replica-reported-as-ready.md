# An index replica was reported as ready before its group counted it

**Found by** one failure of `replica_that_returns_after_an_accepted_loss_is_rebuilt` on an idle machine: "index group 0 had no leader for 5s". 24 further runs passed.

**Cause.** An accepted loss replaces the absent replica in the membership by a generated ID. If that node was only paused, its own log still names it as a voter,
and the status asked nobody else. Groups 1 and 2 had writes to abandon, so those replicas were discarded and were unready until they had rejoined.
Group 0 had none, so its replica was rightly kept, and looked ready before the leader had made it a learner and then a voter. If that group
was the slowest, the status showed no unready node while the group had two working voters. The test then destroyed one of them.

**Effect.** No confirmed write was lost or hidden: the group stopped with an error, and the remaining voter kept its log. The returning replica served nothing, because its lease had
ended and its peers refused its messages. But an operator who trusted `cloud status` could stop a group by taking down one node.

**Fix.** A replica's status lists the voters with which it exchanges messages. A node is unready while a voting peer omits it. That also covers a follower that has not yet verified
the returning node's history, and could not do so after the leader's loss. The list of a replica that is itself omitted is ignored, so it gets no healthy node named.

**Test.** `replica_that_returns_after_an_accepted_loss_is_unready_until_its_peers_count_it` holds that state with a partition. It failed in 3 of 3 runs before the fix.
