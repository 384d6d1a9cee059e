# Slow reads postponed the replacement of lost workers

**Found by** the [promise check](../promise-check.md#the-join-that-stayed-at-57-of-58-tasks), where a task ended 32 s after its launcher node was killed. That query's logs do not prove this cause.

**Cause.** A slow read lengthens a worker's lease, up to 38.4 s. Its parent adds five times its own slowest read, and multiplies that by eight if many children are late.
After a read of 3 s, that allows 143 s of silence. The parent ignored that its calls had broken, because a worker can outlive its connection.

**Fix.** A lease lasts at most 19.2 s, and a heartbeat that is 12 s late counts as silence under any margin. After a broken call, the parent waits for at most one renewal interval and 2 s, and needs no verdict permit.

**Test.** `slow_requests_do_not_postpone_the_replacement_of_lost_workers_beyond_the_default_timeout` in the simulation. It was not run on the old code.
