# The next hour was refused, and a promotion kept two deliveries

**Found by** the model that tested the newest fixes of tables and catalogs, FXI4 (a regression of a20e522f) and FXI5.

| Symptom | Cause | Fix |
|---|---|---|
| FXI4: after `--day-column date` and a `DELETE`, each later `hour=` of that day failed the refresh | Every hour counted as part of a load time | Open: a guess from the directories' names [doubled rows](load-hour-beside-a-year-hides-a-redelivery.md), and was undone |
| FXI5: equal files under two `load_date=` directories were both promoted | Only a refresh ignored the load dates | A promotion applies the same second rule |

**Cost.** After `--day-column`, two `expiry=` directories with equal row counts and overlapping sort columns need `--accept` at a promotion.

**Tests.** In `tests/tables/test_ambiguous_days.py`: `test_load_hour_below_the_day_directory_does_not_hide_a_redelivery` and `test_promotion_compares_the_deliveries_of_two_load_dates`.
