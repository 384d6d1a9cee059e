# Objects written during an outage kept up to four times their size

**Found by** an independent model tester of the documented limits. An 8 MiB object that was written with 4 of 12 store nodes
up still took 4.00 times its size 40 s after all had returned. The control took 1.38 times.

**Cause.** A block gets three parity shards and as many data shards as there are further healthy nodes. Repair rebuilds and
moves single files, and never changed a block's layout.

**Fix.** For each index group, the first healthy store node searches the objects for such narrow blocks: at its start, after
each period with fewer than 11 healthy nodes, and once per upload timeout. It writes the data as a new block, and commits
`ReplaceBlock`, which fails if the object no longer has the old one.

- The new block has a new ID. A shard's ID does not depend on the layout, so with the old ID a reader would take a new shard for
  an old one.
- A download holds the locations from its start, and its object has not changed, so it must not fail. The index keeps each
  block's successor for at least one upload timeout, and a failed read of a narrow block continues there. Keeping the old block
  for that long would also work, but would first raise the space to 5.4 times.
- A row for each narrow block would spare the search, but would miss the blocks that earlier releases wrote.

**Cost.** Node directories have format 3 and the nodes' protocol has version 6, because an older index node could not decode the
command. Older builds refuse an upgraded directory. Each search reads the group's object and location rows once.

**Test.** `objects_written_during_an_outage_shrink_afterward_and_a_paused_download_continues` in
`crates/coldq-store/tests/cluster/erasure_coding.rs`, and `tests/test_store_space.py`.
