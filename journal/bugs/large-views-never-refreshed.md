# Large views outlasted their timeout, or never refreshed

**Found by** the model that tested limits, LIM11 and LIM16. K54 was a known issue.

| ID | Symptom | Cause | Fix |
|---|---|---|---|
| LIM11 | Checking a view over 50,000 overlapping files took 23 s, outside `--timeout` | Each file was hashed into each span that it covers | One sweep keeps the sum of the hashes of adjacent open files, which determines their sequence |
| LIM16 | A view with 40,000 partitions in one file failed every refresh | A step could not end inside a span | It can. After that failure, one query finds every 10,000th value, and steps end there |
| K54 | Every refresh stopped at the same step, if that cost over four times its estimate | The step was chosen from the estimate alone | A step that reaches `--max-cost` is halved by its input files |

**Rejected without a trial.** Halving the range of values: one outlier at 2^62 takes 47 failed queries. Counting the partitions before each wide step: it doubles the cost of any view whose column has no statistics.

**Cost.** The fingerprints have changed, so stored partitions are computed once more, as after any upgrade. Each division wastes one query, and a later refresh does not remember it.

**Limits.** A step with 200,000 partitions or more still fails, since each of its parts would read the whole input. `REFRESH MATERIALIZED VIEW` has one limit for all steps, so nothing is left after a step that reaches it.

**Tests.** `tests/views/test_large_views.py`, of which two are *slow*, and those of `views/partitions.rs` in `coldq-catalog`.
