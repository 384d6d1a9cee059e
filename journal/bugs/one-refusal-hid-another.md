# One refusal hid another, and restores and backups missed further decisions

These are the cases that the [earlier fixes](restore-and-backup-forgot-later-decisions.md) left. Each lost or doubled rows with status 0. Testing these fixes found [seven more](accept-answered-unasked-questions.md).

| ID and finder | Symptom | Cause | Fix |
|---|---|---|---|
| FXT2, the model that tested the marks | `--missing-files drop` for one missing day also replaced a marked, overwritten one | The first failed check hid the others, and one option answered all | One error has all refusals about removed rows. An overwritten marked file needs `--accept KEY`, and a stored `drop` removes no marked file |
| The same, by reading | The refusal of `--retire` advised `drop`, and hid the missing sources | The same | The same |
| FXT1, the same model | In a backup, the prescribed promotion took a withdrawn day and skipped the overwritten one | The command could not name a file | The error prescribes `table promote --source KEY` |
| FXQ5, the model that tested the first fix | A backup added a later file beside the inserted rows that it had replaced | Only listed files were compared | New and overwritten files are compared with inserted rows too, also sorted or promoted ones |
| UPG1, the model that tested upgrades and restores | The restore of a table that was removed and added again ended a promotion silently | It read only the last state | It also reads the state before each removal or change of the URL since the restored version |
| OPR1, the model that tested the operator's tools last | After a restore to before a day's delivery, the next refresh added the day, and deleting its promoted files removed it | Only base files were marked | The restore warns about those files too. Their marks last until the next refresh, and beyond if that adds them |
| OPR2, the same model | In a backup, the refresh after the restore of a removed table asked nothing | An absent table counted as no copy | Only the table's last listing decides |
| OPR3, the same model | A backup added both deliveries of a day that was delivered and corrected later | New files were not compared with each other | They are, with `--missing-files fail`. So that the remedy for a missing file ends no question, a refresh's `drop` asks the same |
| OPR4, the same model | The restore of a removed table forgot `--day-column` | Only the latest version was read | The last choice since the restored version counts |
| OPR5, the same model | As FXT1, beside a moved source | A plain promotion takes that for a missing one | As FXT1 |
| OPR6, the same model | In a backup, the restore that should undo the promotion of an overwritten source promoted it again | It protects such a source, about which an original's refresh does not ask | In a copy it leaves the source to the refresh, which asks. Elsewhere the state does not show whether the promotion preceded the overwrite, so the advice names `DELETE` |
| RVW1, the model that reviewed the checkers | After a restore had ended its promotion, a file was moved and then deleted, and a refresh removed its rows | The mark had the old key | It follows the move |
| UPG3 and UPG7, the finder of UPG1 | The plain refresh of a backup of formats 1 to 3 asked nothing | An exception for tables that are not converted | The exception is deleted |

## Why a promotion names its sources

FXQ2 and FXT1 have one state: a source is missing, and another is overwritten. In FXQ2 the original had promoted the first, and in FXT1 the second.
A refused refresh stores nothing, so a plain `table promote` cannot be right in both. Two overwritten sources with different histories had no remedy either.
So the scripts of FXT1 and OPR5, which run the plain command whatever the error says, still exit with 1. FXT1's expected failure did the same, and contradicted the test of FXQ2. The new test follows the error.

| Rejected without a trial | Why |
|---|---|
| `--partition` | It refuses a partition with an unseen file, as the overwritten one is, because the user is about to delete it. In a flat layout, any new file would block it |
| Promoting every overwritten source | That was FXQ2 |
| Marking the promotions of every state since the restored version | It reads a state for each night, and would mark the files that the user has accepted again since |

## The exception for old formats

It existed because a stored scenario failed without it. The scenario's catalog is uploaded for each test, so it is a copy by its dates, although it stands for an original.
A proxy now gives the three cases with an overwritten source the date of an original, and their commands and assertions are unchanged. A catalog that an earlier release has changed since it was copied is no copy.
A catalog of only one version has no later commit to compare with. It is a copy if the store dates its record more than an hour after its creation.

**Open.** Without the option, new files are not compared with each other: each ordinary day of several files has the same statistics, and would fail the night after a mere move of the catalog.

RVW2, of the finder of RVW1: a copy asks about a new day between the days of a part, since the state has only the part's merged range. It loses nothing. Reading the sources' footers would separate them, and was not tried.

**Cost.** `table restore` reads each version record since the restored one. In a copy, a file of a day with inserted rows needs one `--accept`, and an inserted file counts for all days in its range.
With the option, so do later days of several files. One `--accept` of the table's directory answers all.

**Tests.** The last fifteen in `tests/tables/test_restored_backups.py`, those of a backup in `tests/upgrade/test_whole_catalogs.py`, and the model in `checks/tables`, which now requires the new refusals.
Its seed 165 with 50 steps failed before these fixes too: the model forgot a part's bitmap at its promotion, and so expected `table optimize` to skip it. It now requires that step.
