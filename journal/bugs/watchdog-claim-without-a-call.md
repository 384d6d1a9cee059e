# A watchdog was claimed but never called

**Found by** the review of the documented promises, K27, K28 and K71.

**Symptom.** A query had no watchdog if a process died between its claim and its call. A killed client's query had none for up to 23 s.

**Causes.** A claim did not show whether its holder had made the call. The coordinators read the client's lease only once in each of its durations, and so could need two.

**Fix.** The holder empties the claim once the launcher has accepted the call. A coordinator that finds the same claim after 7 s, and no heartbeat, claims the next generation. The lease is read every 3 s, which bounds the delay to 15 s.

**Cost.** `--detach` makes one more PUT.

A change of the random draws then showed another fault, with a time limit of 20 s and 100 s of launcher errors: the query resumed, but advanced so slowly that it timed out. The probable cause is that workers got a free generation only every 12 minutes,
so the failed calls used up the permits. They now get one in every four fifths of the function's limit, which is the same on Lambda.

**Tests.** `client_that_is_killed_after_its_claim_is_followed_by_a_watchdog` and `watchdog.rs` in the simulation.
