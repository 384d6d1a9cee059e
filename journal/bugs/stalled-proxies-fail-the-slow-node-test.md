# A stall of the test's proxies names a slow node unreachable

**Found by** CI, which refused ec86c2ed: `slow_node_is_named_and_taken_back` got `Unreachable` instead of `Slow`.

**Cause.** The nodes' logs show that every link was down for 2.3 s, also between healthy nodes. All proxies of a cluster test run on the test's thread, and that thread stalled
while 32 tests started their processes. The slow node was the last to answer again, so the store named it for the outage, and the test took the first name that it saw.
The store was right: the harness had injected a second fault.

**Fix.** The network of a test records stalls of its own thread above 300 ms. `wait_for_impaired_nodes` does not accept a name within 3 s of one.
Without a stall it returns the first name, as before, and no assertion, limit or delay has changed.

**Test.** `slow_node_is_named_after_a_stall_of_all_links` blocks the thread for 2.3 s. It failed in 3 of 6 runs without the fix, and in none of 6 with it.

**The same stall** later failed `observer_that_reaches_no_peer_gets_only_itself_named`. It waited for three routes to be logged as down, and counted those of a stall while the cluster started.
It now waits until the latest route to each peer is down, and so does the test of relays.

**The cause of the stalls** showed once they were logged. The harness started each node with `pre_exec`, which makes the standard library fork the test process, with all its threads' memory, instead of using `posix_spawn`.
`setpriv` now sets the signal that ends a node with its test. In the first 20 s of the suite, at a load of 86, there were 210 stalls of 236 s in all before, and 9 and 21 of 5 and 11 s after, including the one that a test injects.
