# A new test failed two others through the read-ahead budget

**Found by** a CI run after the expected failure of [LIM15](throttled-scans-keep-small-requests.md) was added.

**Symptom.** Two tests of pacing failed in three of three runs of their program, although their clock is paused. They passed in three runs without the new test.

**Cause.** All scans of a process share `PROCESS_BUFFERED_BYTES`, and Cargo runs a program's tests concurrently. Forty scans used the budget up. The other tests could disturb each other in the same way.

**Fix.** The tests of pacing have their own program, `coldq-scan/tests/pacing.rs`, and take a mutex. Their limits are unchanged.
