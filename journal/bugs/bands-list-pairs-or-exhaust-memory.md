# Bands compared all pairs, listed their pairs, or exhausted memory

**Found by** the model that tested SQL: SQL4, SQL5 and SQL6.

| ID | Symptom | Cause | Fix |
|---|---|---|---|
| SQL4 | A narrow band on `DECIMAL(18, 4)` or a running sum timed out | The index held 64-bit bounds | It is generic over 64 bits, 128 bits and strings |
| SQL5 | `t.ts BETWEEN o.ts AND o.end_ts GROUP BY t.seq` timed out | A right row had one slot | It is added to the nodes of a tree that cover its interval, and they pass their states down to the slots |
| SQL6 | `last(q.note ORDER BY q.ts)` of 1 kB strings got the worker killed | A pass was sized for 32 bytes in each state column | A pass emits its states whenever their strings fill a quarter of the pool, and continues with empty slots |

**SQL4.** Clamping wide values to 64 bits would be simpler, but every `DECIMAL(38, 18)` above 9.3 would get one key.

**SQL5.** Subtracting a running state at an interval's end would lose float precision and extremes. If the intervals are fewer than the points, they define the slots and the points are streamed.
2 million points in 400 intervals took 0.14 and 0.32 s of CPU time as pairs, for two groupings, and take 0.12 and 0.15 s (one run each, release builds). Variances of the grouped input's values now list no pairs either.

**SQL6.** Sizing from the first batch fails for skewed lengths, and starting again needs a copy of all right rows. The output is partial states anyway. Only the last round pads and defers rows.
The first attempt still failed for Parquet dictionaries: `arg_max` counted the one buffer that their views share, and then copied each string. It now counts the strings' lengths.

**Open.** A band aggregate still lists its pairs for bounds that are strings or have over 18 digits, for intervals on both inputs, and for a string result of an input with intervals (`tests/known_issues/test_band_and_rank_issues.py`).

**Test.** `tests/joins/test_band_forms.py` and `tests/resources/test_join_memory.py`.

**Regressions,** found by the model that tested this fix. FXJ1: an index of strings held six copies of each outside the budget, so an equi-join with `BETWEEN` on 1 kB strings exhausted the memory.
Bands of strings were first undone. Now a string is encoded in 128 bits: the 16 bytes after the common prefix of a sample of the build side's bounds. The code only
preserves order, so the inequalities stay in the join's filter. Counting the copies in the budget was rejected, since 1 kB strings would then need six times the passes.
A band of another type is preferred if the condition has one. Tests: `test_band_join_of_long_strings_finishes` and `test_band_on_strings_with_equal_codes_equals_reference`.

FXJ4: a band evaluated its bounds in rows whose key has no match, so a cast could fail there. The index now finds the failing keys by bisection, and reports
an error once both inputs have its key, as a hash join does (`test_bound_fails_only_in_a_row_whose_key_has_a_match`). Wrapping the bounds in `TRY` would have hidden the errors of matched rows.
A band aggregate keeps the fault, which it had in 75d8752: it also routes rows to cells by their bounds, before any task knows the other input's keys.
