# The tests filled a disk

**Found by** a CI run, in which 404 tests failed with `InsufficientStorage` or `No space left on device`.

**Cause.** Its disk was nearly full of other files, and pytest had stored 12 GB by then. Pytest deletes a passed test's `tmp_path` at once, but the directories of
module fixtures only at the end of the run. The clouds of two modules of large writes held 5.5 GB, and those of the memory tests several more.

**Fix.** Each large write has its own cloud in `tmp_path`. The memory tests' clouds are in `create_module_directory`, which deletes them after their module.
No test's workload or assertion changed. [Testing](../../docs/testing.md) states the space that a run needs.

**Test.** None. The size of pytest's directory was sampled every 8 s during whole runs with eight processes. Its peak was 11.5 GB with the first change, and 8.8 GB with both. Most of the rest is the eight shared clouds.
