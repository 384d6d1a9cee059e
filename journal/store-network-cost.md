# The store's packets and queues

## Problem

Among 984 one-core machines, the store cost 36 ns of CPU time a byte and plain TCP 22; among 64, 20 and 14 ([measurements](thousand-machines.md)). Yet the store's own process had only a seventh of the CPU time of the
tunnels. [Earlier work](store-data-path.md) had removed copies and wake-ups, with four nodes. So the question was what the store makes the *tunnel* do, and why that grows with the number of peers.

## Method

`examples/tunnel_load.rs` runs 120 store nodes and an index node on one core, under `fault-free`. One gateway reaches the others through a TUN device with an MTU of 60,000, whose forwarder counts the packets and spends
100 µs on each and 10 ns on each byte. **That cost is a model,** fitted to the machines' 13 ns a byte and 0.4 ms a round trip, and its single unbounded queue is a guess. TCP, the store and the engine's S3 client are real.
The data is 16 coded objects of 48 MiB, evicted from the page cache before each measurement of 4 s. Every range is compared with its expected bytes.

```sh
cargo build --release -p coldq-store --bins --example tunnel_load
unshare --net taskset -c 28 target/release/examples/tunnel_load --node-binary target/release/coldq-store-node --directory DIR 4096 400
```

The machine had 32 cores and a load of 100 to 350, so counts are reliable and CPU times of the store nodes are not: they are a difference from the idle cost of 120 nodes.

## Roofline

4 MiB are 70 full segments, and Linux acknowledges every second one. That is 105 packets, or 52 ms in the model. The kernel's TCP adds about 3.5 ms, so plain TCP costs at least 56 ms (computed).
A small GET needs two round trips, to the index and to the holder, of three packets each. The index call also counts the prefix's rate limit, so a cache of locations would not remove it.

## Findings

1. **The store filled the tunnel's queue.** Each download fetches three pieces at once, and each upload 33 shards, all over different connections. TCP limits none of them, so 16 GETs queued 0.7 s. A connection that is
   seldom used remembers the round trip of its handshake. It sent its last segment again after a few milliseconds, and timed out after 200 ms. Late reads were probably also hedged, at eight times their bytes. With few peers every connection
   has learned the delay, which is why small tests showed none of this.
2. **Segments had half of their size.** Linux limits them to half of the largest window that the peer has offered, and a new connection offers 64 KiB.
3. **Every segment was acknowledged,** as Linux does for the first 16 after an idle period. With 1,000 peers nearly every transfer follows one.
4. **First reads filled the page cache,** which cost as much as the rest of the nodes' work.

## Result

Per request, three alternating runs of ef2b7292 and 9df43828. CPU time is that of the tunnel, the nodes and the client.

| Request, concurrency | Packets before | After | Bytes sent over bytes needed, before | After | CPU ms before | After |
|---|---|---|---|---|---|---|
| GET of 4 MiB, 16 | 258, 257, 265 | 117, 117, 116 | 1.43, 1.42, 1.45 | 1.00 | 103, 101, 103 | 65, 62, 63 |
| GET of 400 KiB, 16 | 18.6, 18.2, 18.0 | 13.2 | 1.02, 1.01, 1.00 | 1.00 | 7.2, 8.3, 7.9 | 7.4, 7.3, 7.2 |
| GET of 40 KiB, 16 | 3.9, 3.9, 4.2 | 3.6, 3.6, 3.7 | 1.00 | 1.00 | 1.36, 1.40, 1.47 | 1.36, 1.39, 1.42 |
| GET of 40 KiB, 200 | 8.7, 9.6, 6.0 | 2.9, 2.9, 3.1 | 2.4, 2.8, 1.6 | 1.02, 1.01, 1.05 | 2.8, 3.4, 1.9 | 1.2, 1.2, 1.3 |
| GET of 4 KiB, 16 | 3.6 | 3.5 | 1.1 | 1.1 | 1.00, 0.93, 0.94 | 0.95, 0.94, 0.97 |
| PUT of 16 MiB, 3 | 3,741, 3,417, 3,549 | 600, 600, 606 | 2.9, 2.6, 2.7 | 1.0 | 1,237, 1,123, 1,199 | 349, 345, 358 |

So a large GET went from 1.8 times the computed cost of plain TCP to 1.1 to 1.2. The old ratio resembles the 1.6 of the large cluster. The old PUT does not: 984 machines loaded 21 MB/s each, against 14 here, so the
model exaggerates that collapse. A small GET without overload gained nothing.

## Each change by itself

Single runs of a build with a switch for each.

| Change | Request | Before | After |
|---|---|---|---|
| A window of 4 MiB for a node's reads | GET of 4 MiB | 268 packets, 5,865 KiB | 171, 4,163 KiB |
| The same for small reads, which count 48 KiB more each | GET of 40 KiB, 200 at once | 10.7 packets, 156 KiB | 2.9, 40 KiB |
| A window for writes (4 MiB in this run) | PUT of 16 MiB | 3,894 packets, 67,578 KiB | 1,117, 22,270 KiB |
| A large receive window from the handshake on | GET of 4 MiB | 171 packets | 144 |
| The same on the listener | PUT of 16 MiB | 1,117 packets | 594 |
| `TCP_QUICKACK` off after each call | GET of 4 MiB | 144 packets | 113 |
| `O_DIRECT` for a range's first read | GET of 4 MiB; 400 KiB; 40 KiB | 7.0; 2.2; 0.35 ms in the nodes | 3.8; 1.4; 0.38, so it starts at 128 KiB |
| Index calls wait a quarter of their recent latency for a batch, up to 24 ms, instead of 3 ms | GET of 40 KiB, 200 at once, one directory | 3.4 packets | 2.9 |

## The window

| Option | Verdict |
|---|---|
| A longer retransmission timeout, or no loss probes | Linux has both only per route or per machine, and the queue would still delay pings and index calls |
| 8 MiB | The retransmissions returned: 6,354 KiB for 4 MiB |
| 2 MiB | As good as 4 here. On separate machines a transfer waits for two cores, and so few would leave one idle (reasoned) |
| A fixed size | It would cap fast networks. The window is also 100 ms of the recent throughput |
| A transfer leaves the window after 250 ms, so that silent peers cannot fill it | The first version. Below 16 MB/s every transfer is that late, and the queue returned |
| After twice the median latency, from 0.25 to 1 s | Chosen (bebf2ea2). A mean would let a few slow peers hold everybody's window |

With two busy processes on the same core, a GET of 2,048 KiB sent 3,043, 4,204 and 4,466 KiB without a window; 2,523, 6,969 and 2,085 with the fixed 250 ms, where the second run also had 13 failures in 21 requests; and 2,033, 2,049 and 3,835 with the median.
The three builds ran at once, on three cores that other work also used.

The wait for the window is not part of a hedge's delay, but lengthens the timeout of pings, because it suggests that the peers are saturated too.

A first rig had 32 gateways on one tunnel. It collapsed with every build, probably because each gateway has its own window and its own credit for hedges.

## Left

- The figures above are from the model. Separate machines show the effect only with many peers.
- Reconstructions count in the window with their own size, not with the eight shards that they fetch. Repairs are outside it.
- A small GET still has two round trips, unless its index call shares a batch. Its third packet, the acknowledgement of a reply, would need UDP to avoid.
- An idle node among 1,000 sends 42 datagrams and four pings a second, or 0.6% of a core in the model (computed). So the 25% that those machines spend when idle are not the store's packets.
- The client's share is 1 ns a byte, including the comparison of the bytes. It was not changed.

## The limits on traffic, at 1bd77706

A store node keeps 4 MiB of block reads and 6 MiB of writes in flight, or 100 ms of its throughput if that is more. Further requests wait in the node.
Reads of up to 128 KiB have their own limit. Larger ranges enter the page cache only at their second read.
