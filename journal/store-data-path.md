# The store's data path

Conditions are as in `store-index.md`. On 1,000 one-core machines, every microsecond that the store spends is taken from
a worker.

## Block layout

Blocks are 4 MiB files with a CRC-32 per 16 KiB, so a 4 KiB read verifies at most 32 KiB. The first copy is striped over
the cluster and takes the reads. The second stays on the receiving node, which saves a transfer.

Peers use a small framed protocol rather than HTTP. Block bytes go from the read buffer to `writev` without a copy, and
calls that are queued together share a packet.

## CPU

Store node CPU per request, on ext4 under `zero-latency`, two runs each:

| Change | Request | Before | After |
|---|---|---|---|
| Read with `RWF_NOWAIT` in the async task, and use the thread pool only on a cache miss | GET 4 KiB of a block | 220, 211 µs | 152, 136 µs |
| The same | GET 8 MiB | 11.2, 10.9 ms | 8.8, 8.6 ms |
| Second copy with `O_DIRECT`, and no rename for new blocks | PUT 16 MiB | 182, 174 ms | 124, 122 ms |
| Its cost: reads no longer prefer a local second copy | GET 8 MiB | 8.8, 8.6 ms | 10.3, 11.2 ms |

The first two rows come from alternating runs, the last two from runs 25 minutes apart. The read cost shrinks with the
cluster: a second copy is local for one read in 8 here, and one in 1,000 at full scale.

The write cost was a surprise. On tmpfs a 16 MiB PUT took 60 to 84 ms, and on ext4 about 180. The guess was the journal. A
profile of a bare write loop showed 59% in zeroing new page cache pages, which in this VM probably includes the host's
page faults. CPU for one synced file, two runs:

| Method | 4 MiB | 128 KiB |
|---|---|---|
| Buffered, then rename | 20.1, 18.3 ms | 0.98, 0.95 ms |
| Buffered | 16.7, 15.4 ms | 0.76, 0.84 ms |
| `fallocate`, then buffered | 18.2, 16.3 ms | 0.78, 0.80 ms |
| `O_DIRECT` | 1.4, 1.3 ms | 0.74, 0.87 ms |

The first copy stays buffered, because exchange data is read within a second of being written.

The roofline of a remote GET is four copies (page cache, send, receive, send). They are 25% of its profile, and the
checksum is 2.5%; most of the rest is wake-ups and TCP. `sendfile` would save one copy but skip the verification. For
small requests the profile is flat: the largest items are wake-ups (12%) and allocation (6%), and SHA-256 is 1%.
Bypassing `s3s` for GET was not tried.

The ETag of a large `UNSIGNED-PAYLOAD` body is XXH3, 2% of a PUT's profile, because MD5 is limited to about 0.6 GB/s per
core. Other bodies get MD5, which some clients compare.

### Bytes on one-core machines

On those machines a transferred byte costs 11 ns, and more than half of that is in the nodes' and the workers' socket
calls. To see it locally, four store nodes and two workers ran on one core, and the traffic between the nodes passed a TUN
device with an MTU of 60,000 and a forwarding process. CPU in ns per scanned byte, as the mean of 8 or 12 queries in
alternating runs:

| Change | Before | After | Kept |
|---|---|---|---|
| Reno instead of the kernel's default BBR, which paces each segment with a timer (loopback) | 1.41 | 1.23 | Yes |
| Reno, and `SO_RCVLOWAT` set to the rest of a large frame (TUN, with the forwarder) | 1.93 | 1.53 | Yes |
| Socket buffers of 2 MiB on top of Reno (loopback) | 1.23 | 1.24 | No |
| `sendfile` on the holder, with the checksums verified by the gateway (TUN, store nodes only) | 1.16 | 1.24 | No |
| The same over loopback | 1.25 | 1.21 | No |
| `MIMALLOC_PURGE_DELAY` of 60 s (loopback) | 1.27 | 1.29 | No |

I expected a fifth from `sendfile`. The profile showed that it ran, and cost about as much as the copies that it replaced.
The worker's side costs about another 0.9 ns. The forwarder here is much cheaper than a real tunnel, and delivers segments in
bursts, so the gains on separate machines may differ.

### What is left per byte

Earlier figures left out steal time. On one-core machines it is 30% of a core that saturates its network, probably because the hypervisor's devices run on that core.
With it, plain TCP costs 13 to 14 ns a byte, so **one core moves 66 to 71 MB/s and does nothing else**. The store delivered 40 to 56 MB/s to a Python client, at 16 to 18 ns without that client.

In a profile of two such machines during an ASOF join and an aggregate, the store's own code had 4 to 5% of the busy samples, and its system calls 9%. The tunnels had 18%, and the workers over 60%.

| Attempt | Result | Kept |
|---|---|---|
| `POSIX_FADV_RANDOM`, since these disks have 8 MiB of read-ahead | A cold scan of 305 MB read 313 instead of 409 MB from disk. Store CPU was 1.5 against 1.85 s, but also 1.2 against 1.45 s for cached reads, so that is noise (12 nodes on one loaded machine) | Yes |
| Drop the frames' checksum where the chunks already have one | All checksums together are 3% of the store's samples | Not built |
| Avoid TCP's tail loss probes. They are 95% of the retransmissions, and nearly all spurious, because the receiver waits for its one core | At most 7% of the bytes. Linux has no switch per socket; `net.ipv4.tcp_early_retrans=0` was not tried | No |
| `O_DIRECT` reads of shards, to save fresh pages in the cache | By the earlier cold and cached figures about 1 ns a byte, on first reads only. Every repeated read would reach the disk | [Later, for first reads](store-network-cost.md) |

### Huge pages in the page cache

A profile from a cluster showed the store clearing huge pages. One `write` of 4 MiB makes ext4 take 2 MiB folios, and these
virtual machines return free huge pages to their host. CPU for 200 MB in synced files of 4 MiB, two runs:

| Size of a write | 4 MiB | 1 MiB | 256 KiB | 16 KiB | `O_DIRECT` |
|---|---|---|---|---|---|
| ns a byte | 3.9, 3.8 | 0.44, 0.56 | 0.56, 0.62 | 0.95, 0.96 | 0.30, 0.33 |

Blocks are now written in calls of 512 KiB. A 16 MiB PUT cost 46 to 64 ms in four runs of `-- sparse`, but 118 and 121 ms in a
later run of `-- cpu`, as much as before. Probably small pages are cheap only while the guest has recently freed ones.

## Hot objects

10 MB to 1,000 machines from two copies would take 55 s. Marking objects as hot would misjudge exchange objects, which
many workers read in disjoint slices. So reads of the identical range are counted. After eight, each reader is told its
ancestors in a ternary tree of gateways, in order of arrival.

At first the block's holder counted, and redirected each reader of each 1 MiB piece. On 290 one-core machines, 2,030 GETs
of 10 MB took 4.2 and 2.3 s. I suspected that the tree was not pipelined, but it was. Reading the code gave three other causes:

- A gateway merged its readers only after the redirection. So three holders could get 20,000 calls, at 0.4 ms each.
- Each piece had its own tree, so a gateway connected to ten parents and to every holder.
- A parent that did not have a piece yet went to the holders instead of its own parent.

Now the index leader counts, since it sees every GET anyway, and one tree serves all pieces of a request. With 700 GETs
through 100 local nodes, two runs each:

| | Before | After |
|---|---|---|
| New connections of the median and the busiest node | 12 and 106; 13 and 105 | 1 and 14; 1 and 11 |
| Socket writes of the median and the busiest node | 145 and 473; 140 and 470 | 132 and 202; 130 and 176 |
| Seconds | 0.88, 0.82 | 0.94, 0.75 |

Loopback hides the cost of calls and connections, so the time did not change here. The table does not show the time on
separate machines.

Cached ranges have their own memory budget, so that 250 readers of one range do not each take a share of the download
budget. For 2,000 GETs of 10 MB through 8 or 64 nodes, 23 to 54 copies were read from disk instead of 2,000, and the
store used 6 to 11 CPU seconds for the 20 GB.

## Slow nodes

A fixed hedge delay would double the traffic of a gateway whose own link is saturated, since all its reads are then
late. The delay is three times the recent mean, from 0.25 to 2 s. With a store node paused or partitioned, the longest
GET took 0.26 s and the longest PUT 0.76 s.

That is enough for a few nodes. Among 1,000, every gateway had to find the silent node by its own timeout and forgot it
after 3 s, so each wide query would wait for several timeouts for as long as the node was down. Now a node pings its
successor every 0.3 s and reports it to the index nodes, whose replies to block reads and writes carry the list. A node
reports only if a later successor answers, so an overloaded one accuses nobody. Among 48 nodes, the longest PUT on a
gateway without experience took 0.91 s at the moment of a pause, and 0.10 and 0.14 s one and two seconds later.

With 12 nodes and a stream of one-second queries on 24 workers, each of these was paused and, separately, killed: a worker
machine, a scheduler's machine, the client's endpoint and an index node. The slowest query after a fault took 1.1 to
1.9 s, and from the third query on none took more than 1.2 s, the worst time without a fault.
In a second run the figures were 1.0 to 2.5 s, against at most 1.0 s without a fault. The paused index node was the worst
both times: its election takes about a second, which I did not shorten, for fear of false elections on busy machines.

## Memory

Bodies take permits from fixed budgets. The difficulty is that a paused worker keeps its permits. An upload that stalls
while the budget is short ends its block early. A download that gets no permit advances in 32 KiB pieces that need none.

The first version waited 250 ms for a permit before each small piece, so under plain overload 4,000 downloads kept
losing their place in the queue. Now a download falls back at once if the budget has granted nothing for 250 ms, and
otherwise after 2 s. Together with 56 MiB less in budgets, 4,000 GETs and 400 PUTs of 4 MiB on one gateway went from 31 s
and 481 MB to 15 s and 377 MB (one run each, on tmpfs and on ext4).

## Garbage and repair

A sweep must not delete a block whose commit is still on its way. Registering every upload through Raft would add a
write to each PUT, and trusting clocks could delete live data. Instead a block's ID carries the group's epoch, the index
refuses blocks from closed epochs, and a node deletes only unreferenced blocks of closed epochs. The same comparison of
disk and index finds what an empty or old disk lacks.

The full-disk test found that a block write that failed on its second copy left the first until the next sweep, just
when space was short. Such copies are now deleted after 5 s. The grace period before deleting was first based on a whole
batch, which kept 15 GB of scratch for up to two minutes; it now follows the largest object.

One worker deletes a query's scratch, in batches of 1,000 keys whose blocks are on all nodes. Its gateway made a call per
node and batch: by arithmetic 8,000 calls for 4,000 objects on 1,000 machines, or 3 s of its core, during the next query.
Deletions are now merged by node and sent at 100 calls a second.

## Idle cost with 1,000 peers

Each node pings only its successor, and connections open on first use. Among 1,024 local processes, an idle store node used
0.1% of a core and an index node 0.6%.

`--keep-paths-active` sends one-way datagrams, half the packets of a ping; an overlay network adds its own cost for 42 packets
a second each way. It also opens all connections in advance. Otherwise the first queries pay for them: a scan reads from
hundreds of nodes per gateway, and a handshake is about three round trips. Among 100 local nodes that took 17 KB per peer in a store
node and 36 KB in a launcher node, for both directions.

## Hot ranges, memory and small differences from S3, at 0fd4ad3

A range that is read more than eight times, at most 2 s apart, is hot. The store nodes that request it then form a tree,
cache it for 10 s and serve each other.

A store node holds at most 416 MiB of bodies, and accepts one client connection per MiB of the machine's memory. A
connection also holds the current chunk of an `aws-chunked` upload, or up to 64 KiB of a body that has stalled.

A new store serves requests once all its index nodes and most store nodes have started. A request with an unsigned `x-amz-*` header gets 403.
A SigV4 URL may carry metadata, an ACL and a storage class in its query.

| Topic | This store |
|---|---|
| Checksums | Verified on upload, and not returned on download. One on `CompleteMultipartUpload` makes the store read all parts first. One in the query is ignored, as in S3 |
| Empty uploads | One with `Expect: 100-continue` gets no interim response, and its connection is closed |
| Storage classes | Ignored. A copy of a key onto itself that only sets one keeps the object's `LastModified` |
| `DeleteBucket` | While an empty bucket is being deleted, writes to it get 503, and a `CreateBucket` waits for up to 5 s. If a node dies halfway through either, the bucket exists whole after at most about 15 s. So it does after a creation that fails halfway, which gets 500 |
| Rate limit | A batch delete is one write to the prefix of its first key. Bucket operations are not limited |
| Bandwidth | A key's limit applies per store node |

`coldq cloud node index` and `coldq cloud node store` take the peer lists, a data directory and the secret, and:

| Option | Default | Meaning |
|---|---|---|
| `--bind-address` | 127.0.0.1 | Address to listen on |
| `--keep-paths-active` | off | Connect to all peers in the first 24 s and send each a datagram every 24 s, for overlay networks that delay the first packet on an idle path |
| `--min-free-mib` | 256 | Free disk space below which new data is refused |
| `--repair-delay-seconds` | 30 | How long a store node may be impaired before its blocks are moved, and the interval of recoding |
| `--scrub-mib-per-second` | 2 | Rate of the background verification |
| `--upload-timeout-seconds` | 900 | How long the body of one PUT may take. Garbage is collected within three times this |

## Freeing blocks, at 1bd77706

Deleted blocks are freed after 5 s plus 1 s per 50 MiB, so that downloads can finish; those that a crash left within 45 minutes; and incomplete multipart uploads after a day.
