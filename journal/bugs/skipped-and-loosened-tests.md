# CI skipped tests without their tools, and some tests had been loosened

- Found by: the model that listed the known bugs, K77, K79 to K81, K85 and K89 among them.
- Symptom: a run without MinIO, `strace`, `faketime` or the AWS CLI passed. Nothing installed `faketime`, so the tests of wrong clocks did not run.
- Fix: `scripts/install-dependencies` installs all four, and the old Parquet readers. Under `.ci/run` a missing one fails its tests. Each strict expected failure names its exception.
  A test is still skipped if the kernel refuses `ptrace` or a mount.

| Test | Trial, on a busy machine, or finding | Outcome |
|---|---|---|
| K81, a Flight SQL cancellation accepted any error | 30 runs gave a cancellation, or `Unavailable` after the server's exit | It requires those messages |
| K81, the shell's Ctrl-C test waits for an echo | Without the wait, 5 of 15 runs failed | Kept. The terminal may not yet have delivered the Ctrl-C, and no shell can act on it then |
| K80, four timeout tests use 2 workers | With the default width on four cores, 2 of 8 runs failed, both in the timeline tests. In one, the starved store confirmed no timeout | Each has its 480 workers again in a `slow` variant, since they starve the store. All four passed in one run on six busy cores. [A failed query now always has a timeline](failed-query-had-no-timeline.md) |
| K79, the promise check's Iceberg writer stores a version hint | Without a hint, a pattern is refused by design | A third table has no hint. Each commit is added by its metadata file, and each read by a pattern must be refused |
| K77, the test of a partial partition records up to four histories | The cut blocks only replies, so a write fails only if a gateway sends one before it has changed to a relay | Kept. Every history must be linearizable, and one must still have a failed request. Requiring that of the first would require the store to fail |
| K85, `worker_on_an_overloaded_machine_is_not_slow` was deleted | Its rule had moved from the parent to the worker, untested | Restored for `classify_speed`. The other two tests checked policies that no longer exist |
| K89, the promise check required no success of writes, or under `throttled` | A deadlock passed | 95% of the queries must succeed under `throttled`. In each profile 80% of the undisturbed writes must, and one of each kind that ran three times |
| An expected failure about a worker's priority was deleted | It had become stale: beside a busy loop's 1 s, a worker got 1.04 to 1.10 s in six runs | The remaining test required 0.25 s, and now requires the deleted one's 0.8 s |
| All of `test_task_calls.py` became `slow` | On two cores of a machine with a load average of about 200, the tests of costs passed 8 of 8 runs, and that of a stalled commit timed out in one | The three tests of costs run by default again. That of a stalled commit was `slow` before |
| The test of one full index node repeated its PUTs | They got 507 while a follower was late | [The store is fixed](late-follower-counted-as-full.md), and the repetition is removed |
