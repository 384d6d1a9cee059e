# A negative calendar offset gave empty frames

- Found by: the model that tested limits, LIM18.
- Symptom: `RANGE INTERVAL '1 month -32 days' PRECEDING` gave NULLs, where DuckDB fails.
- Cause: the binder judged the sign by the first nonzero part.
- Fix: the frame fails at a row whose bound lies on the wrong side of it. The binder cannot decide: `1 month -30 days` is negative only across February.
- Cost: a comparison for each bound.
- Test: `test_offset_that_is_negative_for_some_row_is_refused` in `tests/windows/test_long_frames.py`.
