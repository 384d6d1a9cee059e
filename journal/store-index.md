# The store's index

Figures come from `cargo bench -p coldq-store` or the experiment named, on one 32-core VM whose load average was between
70 and 1,300 from other jobs. CPU times are comparable between alternating runs; wall times are upper bounds.

## Problem

The engine's commit protocol needs a linearizable conditional PUT, and a LIST that shows every acknowledged write. A
2,000-worker query sends about 250,000 small requests in a few seconds. On the small machines a round trip costs 0.77 ms
of CPU, so the number of round trips matters more than anything done between them.

## Sharding

| Option | Result |
|---|---|
| One group, or one group per bucket | Rejected by arithmetic. Every scan read of the archive would go to one leader, and 1,000 gateways with two workers each have little to batch |
| Hash of the key | Rejected. Every LIST would visit all 24 groups, and no node would see a prefix's whole request rate |
| Hash of bucket and directory | Chosen. The leader that answers also holds the prefix's token bucket, so the limit is exact and costs no call |

Hashing directories loses the fact that `a/b/` is under `a/`. Each directory that has subdirectories therefore keeps a
mask of the groups that may hold keys below it, set before the first such key is written. A LIST goes to its own group,
which returns the mask with the page, and fans out only if the mask is not empty. Masks only grow, so gateways cache
their registrations without invalidation. The cost is one small row for each inner directory that ever existed.

There is one group per index node. More groups would balance better, but halve the batches and double the heartbeats.

## Round trips from the gateway

| Request | To the index | To store nodes | Sequential syncs |
|---|---|---|---|
| GET under 64 KiB, 404, HEAD, LIST of a leaf directory | 1 | 0 | 0 |
| GET from a larger object | 1 | 1 per MiB, 3 at a time | 0 |
| PUT under 64 KiB | 1, plus Raft's 1 | 0 | 1, shared by the batch |
| Larger PUT | 2, plus Raft's 1 | 1 per 4 MiB | file, directory, log |

Reads use a leader lease of 300 ms, half of the time for which followers refuse to vote. A quorum round per read would
triple the leader's packets.

## Storage

Inline bodies rule out an index held in memory: 64 KiB objects would fill any limit. The state is in redb, committed
without a sync for each batch and durably every 5 s. The Raft log is separate append-only segments, so a write costs one
shared `fdatasync` and no durable B-tree commit.

| Change | Before | After |
|---|---|---|
| redb cache from 48 to 24 MiB per group: peak memory | 420 to 452 MB | 263 to 302 MB |
| Gateways hold index calls for 2 ms: index CPU per 1 KiB PUT (also 2,000 clients instead of 256) | 264 to 277 µs | 104 to 131 µs |
| The same, per 404 | 28 to 29 µs | 15 to 21 µs |
| openraft's `api_batch_linger_ms` = 3: index CPU per 1 KiB PUT | 104 to 131 µs | 112 to 137 µs |

The last one gained nothing, since the gateways had already formed the batches, and it waits inside the task that sends
heartbeats. It was removed. The gateways' delay is now 3 ms, under the shortest injected latency of 11 ms; 2 and 3 ms
were within noise of each other.

### Sparse writes

In a large cluster the gateways have nothing to batch: 1,000 of them send a few hundred writes a second to each group.
Each write then paid for its own syncs, transactions and round trips on three replicas. Index CPU under `fault-free` at
1,150 PUTs a second over three groups (`-- sparse`), one run each; the GET shows how the machine's speed varied:

| Leader | 1 KiB PUT | 1 KiB GET | Ratio |
|---|---|---|---|
| Proposes at once | 1,532 µs | 139 µs | 11.0 |
| Releases proposals every 6 ms, one call each | 1,354 µs | 168 µs | 8.1 |
| Submits one batch at most every 9 ms (chosen) | 1,016 µs | 158 µs | 6.4 |

The 9 ms are half of the shortest injected write latency, and a write to an idle group does not wait.

Small calls also start in their connection's task instead of a task of their own, so that a batch of reads is answered in one
packet. On loopback that changed the index's CPU per GET from 43 to 40 µs, which is within the noise.

## Elections without a fault

A 2,000-worker join logged 1,380 failed writes from leader changes while no node was down. The first guess was CPU
starvation, to be cured by longer timeouts. But with pre-vote, an election needs the leader to be silent towards both
followers for a second. openraft awaits `purge` in the task that sends heartbeats, and ours synced a record and the
directory.

To test that, a preloaded library made a quarter of all syncs take 1.5 s during 900 PUTs of 60 KB. Before: 207 and 143
failed PUTs in two runs. After: 0, in the one run that finished. The fix has four parts, not measured separately: the
purge returns at once, the log's thread creates the next segment in advance, the state machine's queue cannot block
Raft, and a checkpoint syncs the file once before it takes the write lock.

With timeouts of 350 to 600 ms, the longest request during a kill, pause or partition of an index node took 1.13 s.

## Writes with an unknown outcome

A gateway could hide a failover by repeating the write, but a repeated PUT can undo another client's write, and a
repeated create gets 412 for its own object. Deduplication would add about three B-tree operations to every write. S3
itself answers 500 in this case and every client handles that, so the store does too. It repeats a write only when no
leader appended it.

## Lost and old disks

A replica's Raft ID has a random part that is drawn with its log. After a wipe, messages to the old ID are refused, and
the leader adds the new ID as a learner and then swaps the two. A group is founded only when all its replicas report an
empty log, so a wiped node cannot found a second one.

A disk restored from an old copy keeps its ID, and looks like a node that was merely down. A new ID at every start would
be safe, but no group would survive a power loss on all nodes. So a starting replica polls its peers, and until it has
reached the longest voter's log it supports nobody who is behind that log. This protected a write only while a replica
that had it was reachable; `store-integrity.md` has the present rule. The first version also counted learners. Reading it again showed a deadlock: a learner can be
ahead after a power loss, and cannot campaign.

## Evidence

- 40 histories (8 seeds each of kill, pause, partition, empty disk, and killing all nodes) with 242,653 events were
  linearizable. The checker agrees with exhaustive search on 5,000 random histories.
- With the lease check removed, the checker reports stale reads in the first partition.
- Killing a process keeps the page cache, so it does not test syncs. A one-off preloaded library copied each file and
  directory listing when it was synced, and all six nodes were restarted five times from only those copies: 9,313
  acknowledged writes, no violation. As a control, ignoring the file syncs gave violations on 20 keys.
