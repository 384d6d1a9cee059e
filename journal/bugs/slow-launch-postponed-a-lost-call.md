# After a slow launch, a lost call was not repeated before the deadline

**Found by** the model that tested histories, HIS5.

**Cause.** The timeout of a starting worker has three times its siblings' start delay as a margin, and is multiplied by eight if many are late. [The cap of 12 s](lost-workers-after-slow-reads.md) applied only to running workers.

**Fix.** A worker that has not started 12 s after its siblings' median start delay counts as lost, under any margin.

**Cost.** If the launcher holds all calls for longer, they are repeated sooner. The permits bound that as before.

**Test.** `slow_launch_does_not_postpone_the_repetition_of_a_lost_call_beyond_the_default_timeout` in the simulation. After a launch of 5 s, its query took 138 to 140 s without the fix.
