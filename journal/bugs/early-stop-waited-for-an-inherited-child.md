# An early stop waited for an inherited child

- Found by: a model tester of [the fix that added the wait](stopped-index-followed-another-history.md), FXF1.
- Symptom: `cloud up` and `cloud join` never exited after a signal before they were ready, if a shell had left them a child such as `>(tee log)`.
- Cause: they called `wait` until the process had no child.
- Fix: dropping `NodeProcesses` waits for the process IDs of its nodes. That also covers a failed start and an interrupted `coldq demo`, which did not wait.
  Spawning the nodes now blocks, because a cancellation during it would have lost their IDs.
- Test: `test_cloud_that_is_stopped_early_does_not_wait_for_an_inherited_child`. The signal races with the start of `up`. A `join` without its peers is never ready, so that case always takes the early path.
