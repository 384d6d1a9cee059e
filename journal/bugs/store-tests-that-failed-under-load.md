# Store tests that failed under load

**Found by** four failures in runs of the whole suite on an overloaded machine, and two more while fixing them.

Three were `507 InsufficientStorage` within the same seconds: the machine's disk was full. Two were races in the store, and one was a race in its test. None lost data.

## A PUT failed although enough nodes were up

**Symptom.** `write_narrow_object` got 503 five times in 25 ms, with four of twelve nodes running.

**Cause.** The status already named all eight dead nodes, but the gateway's copy of that list was up to 0.5 s old, and it does not ping every node. It planned five files. The fifth found no
node, and the write was repeated with fewer shards only if the *routes* showed too few healthy nodes. A refused connection changes a route only after a probe.

**Fix.** The placement of a block also avoids the nodes whose connection has failed during its own writes.

**Test.** `upload_succeeds_if_three_of_twelve_nodes_die_before_its_block_is_placed`.

## A replica that was being discarded counted as a voter

**Symptom.** In `random_backups_forks_and_restores_keep_exactly_the_confirmed_writes`, a group ended with two empty replicas and waited for the operator.

**Cause.** A replica from another history logs that, and then answers status requests until its files have been replaced, which takes a few syncs. It still reported its old membership. So the
status showed no unready node, and the test injected the next fault 0.5 s after the discard. An operator who restarts nodes one by one could do the same.

**Fix.** A replica that has reported damage is not voting.

## A test that counted files too exactly

`nodes_with_old_copies_of_their_disks_lose_nothing` once timed out waiting for exactly 64 files. A write that is 0.75 s late is hedged, and its gateway deletes the third copy 5 s later. The test
killed that gateway at once, which leaves the copy to a sweep, as documented. The failed run did not record its files, but pausing one node for 1.1 s during the writes gave the same hang, with 66 files.
The test now waits for those deletions before each kill, as its neighbor did already, and passes with that pause.

## A partial bucket that did not exist

`partial_bucket_is_completed_while_the_first_store_node_has_no_index` timed out once, at a load of 300 on 28 cores, while leaders changed every few seconds. It lets one `CreateBucket` command pass.
The likely cause is that a deposed leader refused that one, so that no record existed to be completed. The test now repeats its setup until the status shows a record.

Two other tests failed in that run after the thread of their proxies had stalled for 17 and 23 s. They are unchanged.
