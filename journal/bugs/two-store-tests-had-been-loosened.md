# Two store tests had been loosened

**Found by** the model that compared the tests with their history (K83, K91).

**K83.** `nodes_with_old_copies_of_their_disks_lose_nothing` waited for the excess copies of hedged writes to be deleted before it killed their gateway. Without that, such a copy stayed until
the next periodic sweep. Store nodes now also sweep after a restart of an index node, so the two waits are removed.
`excess_copies_of_hedged_writes_are_deleted_after_their_gateways_machine_restarts` forces the hedges.

**K91.** `partly_cut_off_node_is_named_read_through_relays_emptied_and_taken_back` allowed the cut-off node to get files while it did not know all its broken links.
The node was the last spare of its own late writes. A block that can have fewer shards now takes no spare that is partly cut off, and is written again with fewer.
That costs such a write the time until its links are known to be broken. The test again requires that the node gets no file.
