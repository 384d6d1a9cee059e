# A late follower counted as a full disk

- Found by: a store test that had to repeat its PUTs on a busy machine.
- Symptom: with one full index node of three, a PUT got 507 whenever another node had not answered for 1 s.
- Cause: the leader drops a follower's report of its free space after 1 s, and its only other quorum had the full disk.
- Fix: before it refuses, a leader that lacks a report asks its peers, for up to 3 s.
- Cost: beside one full node and one that is paused or cut off, each 507 takes those 3 s.
- Regression: the model that tested this fix (FXO1) found that admitted writes, such as deletions and outcomes, waited 3 s too. Only a write that would be refused now asks. Its test is `only_a_write_that_would_be_refused_waits_for_a_late_follower`, on a paused clock.
- Test: `write_waits_for_a_late_follower_beside_a_full_index_node`.
