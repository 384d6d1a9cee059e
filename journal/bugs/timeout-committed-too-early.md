# A short stall advanced a timeout by more than promised

**Found by** the model that tested histories, HIS3: after one stall of 1.2 s, a timeout of 40 s was committed 4 s early.

**Cause.** A slow store may advance the commit by 2 s or a twentieth of the timeout. The code added the two.

**Fix.** It takes the greater.

**Cost.** The commit has up to 2 s less on a slow store, so a client may say more often that the outcome is unknown. That was not measured.

**Test.** `slow_reads_advance_the_timeout_by_at_most_2_seconds_or_a_twentieth` in the simulation.
