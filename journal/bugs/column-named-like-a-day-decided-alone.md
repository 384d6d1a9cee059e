# A column that was only named like a day decided alone

- **Found by** the model that tested the [fixes of the day column](day-column-guesses.md): FXH1, FXH2, FXH4 and FXH5.
- **Symptom.** A table had a `BIGINT ts` without epoch times, beside a text `load_date` or an integer `is_update`. A redelivered day was added twice (FXH1, which no release had), or a corrected day lacked its unchanged file (FXH2).
- **Cause.** Such a column was admitted because another one seemed to have times, by its name. When that one's values were no evidence, a difference in the load date separated the files.
- **Fix.** Unless `--day-column` names it, such a column relates files and separates none. A name that ends in `update` is no day. The cost is one `--day-column` for a table whose only day is an integer or text.
- **Test.** `tests/tables/test_encoded_days.py`.

**Open.** `year=/month=/shard=3/` is taken for a date, so the next day needs a decision (FXH4; an expected failure in `tests/known_issues/test_table_upkeep_issues.py`).
With `venue=1/`, a restore warns that the next day may repeat a source, and does not name `--day-column` (FXH5, which has no test yet). No fix was tried for either.
