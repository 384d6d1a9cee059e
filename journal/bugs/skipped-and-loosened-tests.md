# CI skipped tests without their tools, and some tests had been loosened

- Found by: the model that listed the known bugs, K79 to K81 among them.
- Symptom: a run without MinIO, `strace`, `faketime` or the AWS CLI passed. Nothing installed `faketime`, so the tests of wrong clocks did not run.
- Fix: `scripts/install-dependencies` installs all four, and the old Parquet readers. Under `.ci/run` a missing one fails its tests. Each strict expected failure names its exception.
  A test is still skipped if the kernel refuses `ptrace` or a mount.

| Test | Trial, on a busy machine | Outcome |
|---|---|---|
| K81, a Flight SQL cancellation accepted any error | 30 runs gave a cancellation, or `Unavailable` after the server's exit | It requires those messages |
| K81, the shell's Ctrl-C test waits for an echo | Without the wait, 5 of 15 runs failed | Kept. The terminal may not yet have delivered the Ctrl-C, and no shell can act on it then |
| K80, four timeout tests use 2 workers | With the default width on four cores, 2 of 8 runs failed, both in the timeline tests. In one, the starved store confirmed no timeout | Kept. The other two tests passed, but their busy workers would starve the tests that run beside them |
| K79, the promise check's Iceberg writer stores a version hint | None | Kept. Without a hint the table is refused by design, which `tests/lake/test_uncommitted_snapshots.py` checks |
