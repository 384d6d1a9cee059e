# A load date in a directory hid a redelivery, and shards looked like days

**Found by** the models that tested the day column: FXH4, FXH5, and a case that was left open with [FXG2](day-column-guesses.md).

| Symptom | Cause | Fix |
|---|---|---|
| After `--day-column ts`, rows that were deleted in `ds=2026-01-02/` returned in `ds=2026-01-03/` | Files in different partitions never overlapped | A second rule for new files ignores the other dates in the directories and the order, if the declared column is known to overlap |
| FXH4: in `year=/month=/shard=3/`, the next day was refused after a `DELETE` | Any three short numeric keys counted as a date | Open: a guess from their names [doubled rows](directory-name-removed-a-question.md), and was undone |
| FXH5: a restore said that the next day may repeat a source, and offered to drop the only copy | Without a day column, each key with digits relates files | The warning says when to drop, and names the columns and `--day-column` |

The second rule only adds overlaps, and only after `--day-column`, so it can lose no row. It needs a known range, since each new day of `INT96` times would otherwise need a decision.

**Rejected without a trial.** Letting a key that spells a date exclude the other keys in a restore: that date may be an expiry, and the restore would then double a reissue. So such a part still stays unpromoted, and the next refresh fails until the user decides.
Ignoring every partition with digits: each later `venue=2/` of a day would need a decision.

**Cost.** After `--day-column`, a new `expiry=` directory of a day that has lost rows or was promoted needs `--accept`.

**Open.** Without `--day-column`, `ds=` is trusted. A load *timestamp* in the stored order still separates files, since it looks like the event's time.
Asking whenever a stored timestamp overlaps across two day directories was rejected without a trial: an expiry or a listing time in daily snapshots does so on every ordinary night, with the same statistics.

**Tests.** In `tests/tables/test_ambiguous_days.py`.
