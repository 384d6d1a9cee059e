# A test failed when `faketime` met a stale semaphore

- Found by: the full test run, in `test_backup_lease_of_an_enclosing_url_defers_deletion`.
- Cause: the harness ran the `faketime` program to learn its library's path. That program creates a semaphore named after its process ID, and fails if one exists. Tests kill processes that have such semaphores, and IDs are reused.
- Fix: the harness finds the library beside the program, and runs no program. With a stale semaphore of its own ID, a process that preloads the library still has the shifted clock.
