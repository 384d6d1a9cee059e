# Failed or slow helpers were not replaced

**Found by** the model that tested histories, HIS11; by the design review, lead 8; and by CI, K86.

**Symptoms.** After one second of failed calls, a slow worker computed all pieces itself and the query timed out. Three simulation tests, which allow a slow exchange task 5 s beyond its peers, passed or failed with the random draws.

**Causes.** They differ, although both look like a slow helper.

- HIS11: a piece had three hard-coded calls, and the second waited until three quarters of the pieces were done. That never happens if all first calls fail. One 429 also ended all calls.
- K86: a task that cannot be divided gets one copy. A copy on a slow link hardly computes, so it did not recognize itself as slow, and had no sibling to compare with. Its caller waited 1.4 and 3.5 predicted durations
  for the second and third. The earlier guess, that too few peers had committed, was not the cause in the three seeds that I read.
- Lead 8: the worker computed a piece beside its own attempt, in the same memory. A helper's exhausted memory failed the query while the whole attempt still ran.

**Fix.** `piece_calls.rs` repeats a failed call with backoff from 0.25 to 8 s. A permit covers four repetitions, so the bound on invocations holds. A slow worker invokes two copies.
A copy knows the geometric mean of its predicted duration and its caller's, and invokes two more if it would need longer. A local piece waits for the own attempt, and a helper leaves exhausted resources to its caller.

`measure_consumers(0.15, false, seed)` for seeds 0 to 99, simulated; the tails above 1 s:

| | Median | 90% | Longest | Above 5 s | Three slow helpers in a row |
|---|---|---|---|---|---|
| Before | 2.43 s | 4.07 s | 8.36 s | 4 | Above 5 s |
| Only a slow worker's copy invokes two more | 2.29 s | 3.69 s | 5.07 s | 1 | 13.6 s: its owner had only waited, and was not slow |
| Also the copy of a waiting task, and two copies at once | 2.09 s | 3.21 s | 3.96 s | 0 | 4.8 s |

With the final rules, the longest tail of seeds 0 to 399 is 4.02 s, and the test of three slow helpers passes with seven sets of seeds.

**What failed.** With further copies for every waiting task, the only consumer of 15,000 commits got them too, and the query made 11.8 requests for each task instead of 9. A task without peers now gets none unless its worker is slow.

**Cost.** One more invocation for each slow task that cannot be divided. A lost response now repeats a helper's work, at growing intervals.

**Tests.** `helpers_are_called_again_after_launcher_errors`, `exchange_task_with_up_to_three_slow_backups_ends_within_5_seconds_of_its_peers` and
`division_does_not_exhaust_the_memory_in_which_the_whole_task_fits` in the simulation; `tests/faults/test_worker_machines.py`.
