# A client stayed on a host whose link lost large packets

**Found by** an independent model tester of the store. Packets above 1,400 bytes were dropped between a client's machine and its preferred host.
Three of three queries timed out, although two other hosts were reachable.

**Cause.** The endpoint's forwarder sent small probes, as the [launcher](workers-on-a-host-that-loses-large-packets.md) once did.

**Fix.** It also sends the launcher's padded probe. A node that answers only the small one gets no new connections while another is ready.

A first version treated that node as silent, which closes its connections. Another independent model tester showed that a download of 2 or 8 Mbit/s
delays the padded probe beyond its timeout: 10 of 14 failed. So only the small probe closes connections.

**Cost.** 9 kB in each direction per probe, every 400 ms while a node has connections or is not ready.

**Test.** `endpoint_avoids_a_node_that_answers_only_small_requests` and `node_that_answers_only_small_probes_keeps_its_connections` in `crates/coldq-cloud/src/failover.rs`.

**Pooled connections.** A third independent model tester showed that each pooled connection to such a host cost a request timeout. One query of an open Python session
took 17 and 21 s. The forwarder now closes a connection whose last bytes were a response at least 2 s ago, if the padded probe fails, no connection has
received a full packet from that node for 2 s, and another node is ready. A slow download keeps receiving full packets.
The test is `test_open_session_avoids_a_link_that_starts_to_lose_large_packets` in `tests/stand_ins/test_joined_clusters.py`.

**Requests in flight** still cost their timeout, because an upload that drains from the socket's buffer, or a running worker, looked the same to the forwarder. The kernel can tell
them apart: a slow upload keeps receiving acknowledgements. Under the same three conditions, the forwarder now closes a connection to another machine that has received no segment for 2 s.
A Lambda connection must also have unacknowledged bytes, so that a running worker keeps its caller. An invocation whose large *response* is lost still waits for its timeout.
The tests are `faulty_link_loses_a_silent_request_but_no_slow_upload_or_running_invocation` and `test_request_in_flight_leaves_a_link_that_starts_to_lose_large_packets`, which takes 4 s and timed out after 60 s before.
