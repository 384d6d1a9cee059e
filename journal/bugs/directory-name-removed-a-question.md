# A guess from a directory's name removed a question

**Found by** the model that tested the newest fixes of tables and catalogs, FXI2. It was a regression of a20e522f, which no release had.

- **Symptom.** A redelivery into `year=2026/month=01/session=05/` counted twice after a promotion.
- **Cause.** For FXH4, three short numeric keys spelled no date if one was `year` and none was named like a day. A load time then separated the files of one directory.
- **Fix.** That guess is deleted. `shard=3` and `session=05` differ only in their names, so no sound rule tells them apart.
- **Cost.** FXH4 is open again: `year=/month=/shard=` needs `--day-column` once. Its expected failure is in `tests/known_issues/test_table_upkeep_issues.py`.
- **Test.** `test_directories_with_an_unusual_name_of_the_day_still_spell_a_date`.
