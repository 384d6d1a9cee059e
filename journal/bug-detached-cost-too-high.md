# The reported cost of short detached queries is too high

- Found by: an independent model tester of the request history.
- Symptom: over 30 queries it was 1.38 times the metered cost, and 0.97 times without `--detach`.
- Cause: not traced; the candidates are the projected usage of the client and of the watchdog.
- Fix: open; none was tried, for lack of time.
- Test: `tests/known_issues/test_detached_cost.py`, an expected failure.
