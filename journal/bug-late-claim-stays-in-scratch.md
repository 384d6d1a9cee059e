# A claim stayed in scratch after a query without faults

**Found by** CI: `test_two_level_exchange_is_correct_and_leaves_no_scratch` failed once on MinIO, beside builds that loaded the disk.

**Symptom.** One claim of a stolen task was created 0.7 s after the outcome, and so after the deletion's listing. About 800 further queries on MinIO
did not repeat it.

**Cause.** From reading: a claim's PUT was hedged. Its writer waits for the request before it deletes its own late writes, but only for the faster of the two.

**Fix.** A claim is sent once, so its writer waits for it for up to 1 s. A slow claim now delays a steal in a wide query. A PUT that takes longer
still needs `gc`, as documented.

**Test.** None shows this race; the test above covers the path.
