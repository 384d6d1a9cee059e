# With `EXCLUDE`, a window's `min` and `max` keep the first of two zeros

- Found by: an independent model tester of the window fixes.
- Symptom: `min` of `0.0` and `-0.0` is `0.0`, although the documents say `-0.0`. The two compare as equal.
- Cause: the binder combines the parts of such a frame with `least` and `greatest`, which keep the first of equal arguments.
- Fix: open; none was tried, for lack of time.
- Test: `tests/known_issues/test_zero_sign.py`, an expected failure.
