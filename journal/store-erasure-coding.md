# Erasure coding

## Problem

14 TB fit the disks of 1,000 machines (23 GB each) only in one copy. With two copies on random pairs, any two unreachable
machines held both copies of about 7 blocks, and about five machines are partly unreachable at any time.

## Design

The rejected options in this table were not built.

| Question | Options | Choice |
|---|---|---|
| Code | 8 + 3 takes 1.375 times the data, and reads 8 ranges to rebuild one. 12 + 3 takes 1.25 and reads 12. 10 + 4 takes 1.4 and leaves two spare nodes among 16 | 8 + 3, from `reed-solomon-simd` |
| Layout | Interleaved cells spread every read over many nodes, at 0.4 ms of CPU per call. Contiguous shards do not | Contiguous |
| Block size | The former 4 MiB would give shards of 512 KiB and 38 million index rows for 14 TB. 32 MiB would allow two blocks at once in the upload budget | 16 MiB: 9.4 million rows, against 6.8 million for two copies |
| Placement | See below | Fixed groups of 24 |
| Which group | The writer's own saves one transfer in 11, but a load through one gateway would fill that group | A random one, then the next for each block |
| Format | A new record type would need old Raft logs and rows to be translated | The number of nodes implies the layout, and the old copy count is the tag of the new enum. Version 1 data needs no rewriting |

Computed for 984 nodes and 860,000 blocks:

| Placement | Fatal sets of 4 nodes | Of 10 nodes | Nodes that share a repair |
|---|---|---|---|
| Random | 0.7% | 78% | all |
| Groups of 32 | 0.003% | 0.6% | 31 |
| Groups of 24 | 0.001% | 0.2% | 23 |
| Groups of 16 | 0.0003% | 0.06% | 15 |

A shard has its own ID, which seeds its checksums. With the block's ID, a node that lost shard 2 and later adopted shard 5 would
have served the wrong bytes to a reader with old locations. Small blocks get fewer data shards instead of two copies, because the
last part of an upload holds the Parquet footer and must survive as much as the rest.

## Against two copies

`examples/machine_load.rs` at e7679a7, under `zero-latency`, on 48 virtual machines of two cores whose network tunnels use those
cores. One run each. Rates and percentiles are the median machine's, and CPU time is that of the whole machines.

| | Two copies | 8 + 3 |
|---|---|---|
| PUT of 48 MiB | 104 MB/s, 11.9 ns a byte | 107 MB/s, 12.7 ns a byte |
| 1 MiB range, one at a time: p50, p99 | 21, 46 ms | 21, 50 ms |
| 16 at a time, cached | 151 MB/s | 135 MB/s |
| The same, from an empty page cache | 141 MB/s | 120 MB/s |
| The same, cached, 2 to 11 s after a node was killed | 151 MB/s, p99 242 ms | 127 MB/s, p99 375 ms |
| Repair, four files at a time | 45 files of 4 MiB a second | 35 files of 2 MiB a second |

The repair rates come from intervals of one mixed repair in which only one kind moved. A node with 20 GB of shards would take about
5 minutes, against 2.6 for the 29 GB of copies of the same data.

The gap in reads was not the layout's. On saturated links, 1,728 hedges had started and only 34 MB of them won, while each moved 8 times
its range. At 2c8d4d6 a busy node waits three times as long, and hedges may add a sixteenth instead of an eighth to the traffic. Together
with the changes in `store-partial-failures.md`, which were not measured separately, that gave 159 MB/s cached and 139 MB/s cold.

## Is the store the limit?

Among 1,000 one-core machines, a scan had received 22 MB/s on each. On the two-core machines:

| | Per machine | CPU of the machines | Of the store nodes |
|---|---|---|---|
| Plain TCP, all to all, 1 MiB | 178 MB/s | 7.0 ns a byte | |
| Store, cached | 159 MB/s | 8.6 | 1.9 |
| Store, empty page cache (71% of the bytes from disk) | 139 MB/s | 9.7 | 2.5 |
| The same with 960 store nodes, 20 per machine, and no connection open at first (e7679a7) | 106 MB/s | 13.0 | 3.6 |
| The same at 2c8d4d6; then cached | 118; 142 MB/s | 12.3; 10.2 | 3.5; 2.6 |
| Plain TCP, 16 KiB | 2,900 a second | 410 µs | |
| Store, 16 KiB: one round trip to the index and one to the holder (e7679a7) | 1,030 a second | 1,085 µs | 360 µs |

So the store is within 11% of the network, and neither cold reads nor 960 peers explain 22 MB/s: half of the lowest rate is 53. I left the
data path alone. The host probably caches these disks, and would not cache 14 TB, so real disks remain a candidate. So do the overlay's idle
paths, which this cluster is too small to have, and the engine. `machine_load` can tell them apart at that size.

Loading 14.4 TB costs each of 984 cores 14.6 GB at 12.4 to 16.1 ns, or 3 to 4 minutes, in addition to the 6 minutes of generating it.
That is extrapolated.

## Left

- Nothing moves blocks back to a node that has recovered. Those with fewer data shards are now [recoded](store-recoding.md).
- Repair runs four files at a time per lost node. It could scale with the group's idle capacity.
- Until a lost node is repaired, the others in its group serve 35% more reads (computed), which can set the pace of a scan.
- A read of a whole block with a lost shard fetches the other shards twice.

## Small blocks, outages and placement, at 0fd4ad3

A bucket from a directory of format version 1 has two copies.
A creation that fails halfway decides the redundancy too: the next one completes it, and gets 409 if it asks for more than its single copy.

- A coded block under 2 MiB has one data shard per 256 KiB, so one under 512 KiB has four copies. Blocks also get fewer
  data shards while fewer than 11 nodes are healthy, and then take up to 4 times their size. They are recoded once the nodes are back.
- A ranged read fetches only its own bytes. If their node is down or late, it fetches the same range of eight other shards.
- The nodes form fixed groups of 24 or more, and a block stays within one. A group's share of the blocks follows its healthy nodes.
  Among 1,000 nodes, ten random losses then destroy
  data with a computed probability of 0.2%. Placement assumes one store node per machine.
- The index has three replicas whatever the bucket. On a large cluster, give it machines of its own.
