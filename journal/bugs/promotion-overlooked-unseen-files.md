# A promotion overlooked files that no refresh had seen

- **Found by** the model that tested the operator's tools, ADM5.
- **Symptom.** `table promote --partition date=D` succeeded although `date=D/exchange=B/` had a new file. Deleting the day's files lost it.
- **Cause.** New files were sought only in the directories of the promoted sources. For the same reason a partition that was already promoted passed with a late file, and so did a file without `.parquet` in its name.
- **Fix.** The selection itself is applied to the unseen files, as it is to unsorted ones. Their directories exclude some, and the footers of the others decide. An archived one that its directories do not exclude fails the command.
- **Cost.** `--all` fails on any unseen Parquet file, as it does after a refresh has added that file. If the partition column is stored, the client reads the footer of each unseen file.
- **Tests.** The last two in `tests/tables/test_missing_sources.py`.
