# Files with two readings

**Problem.** Three known wrong answers had one cause: the listing chose a reading where the store allowed two.

| Objects | One reading | The other |
|---|---|---|
| `_SAVED/0.parquet` beside `AAPL/0.parquet` | A symbol, like `_NDX` | A copy, or a bad file that was moved away |
| `00007-UUID.metadata.json` | Iceberg's current snapshot | A writer crashed before the catalog's commit, or the metadata has moved since |
| 403 for a listing of `_delta_log/` above the URL | Plain files | A part of a Delta Lake table, with its replaced files |

[An earlier note](bugs/states-that-the-store-does-not-show.md) concluded that these had no fix, because the objects are the same. That only shows that no
*answer* is always right. A refusal is, and the user knows which reading holds.

## Hidden names

| Option | Result |
|---|---|
| Ignore every hidden name, as Spark and pyarrow do | Silently omits `.SPX` and `_NDX` |
| Read every one, as a DuckDB pattern does | Counts `_temporary/` and copies twice |
| Decide by 35 words, capitalization, neighboring names, ETags, statistics and hashes of the bytes | Built over [six follow-ups](bugs/hidden-directories.md): 361 lines, and about 100 in the refresh. Still wrong once the original changes |
| Ignore the names that tools choose, and refuse the rest unless the pattern names the `.` or `_` | **Chosen.** It needs only the keys |

- The old list also ignored words that *people* choose, such as `_backup`, `_old` and `_archive`. That was a guess too: `_archive/` may hold the only copy of old years. They are refused now.
- `_day=1/` gets no exception. It had one, which needed a comparison with its neighbors because of `_tmp=1/day=1/`. The pattern `_day=*/*.parquet` reads it.
- A hidden file without an extension was silently omitted, although Hive and Athena write `_NDX/000000_0`. It now takes one GET of three bytes, and is refused if it starts like Parquet.
  Refusing it unread would refuse every directory with a `.keep` or a log.
- A character after a wildcard names nothing. The first rule read `_backup/` through `*_*/`, which was meant for `BTC_USD/`.
- `_spark_metadata/`, `_started_N` and `_committed_N` were ignored as names of tools, but they are logs. The files of a failed attempt have ordinary names, so they counted beside those of its retry.
  Such a directory is now refused until it is declared plain. Reading those logs would also serve a directory that has such files.
  The first rule looked only within the URL, as Spark does, and only for Parquet. So `job/day=1/`, `job/part-*` and every CSV pattern still counted such files.
  The probes for enclosing logs now cover these three names, for three more concurrent LISTs a directory level.
- A pattern that names the character also reads a later `_SAVED/`. A list of accepted names in the table would prevent that, but queries by URL would need a second mechanism.

## Iceberg

`metadata/*.metadata.json` meant "the highest version, committed or not", and the error for a directory advised it. So everyone who used a catalog was led to it.
It now needs the same evidence as the directory: a Hadoop name, whose creation is the commit; `version-hint.text`; or a snapshot ID.

I considered falling back to the highest version's parent, which its `metadata-log` shows to be committed. In the usual case that omits the last commit, so it is a wrong answer too.
The cost of refusing: `table refresh` no longer follows a catalog's table. `table add` with the catalog's `metadata_location` does, and reads only new footers. A client for Glue and REST catalogs would restore that.

## Denied listings

A denial was refused only for `_delta_log/`, and only if the URL looked like a partition or one of two log files could be read. Now every denied probe refuses, for all three
formats, and those guesses are deleted. A policy with an `s3:prefix` condition denies the probe at the bucket's root, so its users must all declare `--plain-files` or `plain_files = true`.
The declaration replaces only missing evidence: a log or an export's marker that the store shows still refuses.

## What no reader can tell

| Case | Why |
|---|---|
| A table elsewhere imports `vendor/0.parquet` with `add_files`, and deletes its rows | Neither step writes a byte outside the table (`tests/lake/test_plain_files.py` asserts that), and the table may be in an account that the reader cannot list. Refusing it means refusing every Parquet file. The query names the files, and their rows are its right answer |
| A writer with its own file names uses `write.data.path` | The directory equals one of files that were copied out of a table. Field IDs and footer keys show who wrote a file, but not whether a log governs it now. A refusal by the footer key `iceberg.schema` is possible, and is not built |
| A Hadoop or hinted table is registered in a catalog that writes its metadata outside the table | The old directory is unchanged, and is a valid table at its last commit |

## The rules of CSV inference, at 1bd77706

| | Read | Refused, with the line or the value |
|---|---|---|
| Rows | Empty lines are skipped. `""` alone is a row. Repetitions of the header line, as in concatenated files, are skipped | A repeated header with another order or case, or in a file of one column or only text; a title line; lines that two delimiters split alike; a row of totals, such as `Subtotal` or `Grand Total` beside a number, `Total` or `NAME Total` with a field that only such rows leave empty, or one `Total` beside a number in the first or last complete row; rows that start or end with the word `total` or `sum`, and have the sums of the rows above or below them |
| Fields | Spaces around quotes are dropped. Quoted line breaks are kept. Empty fields are NULL, also `""` | An unclosed quote, or text after a closing one |
| Numbers | `BIGINT` or `DOUBLE`, with separators where the file shows their meaning: `1,234.5`, `1.234,5`, `1 000`, and `2,25` or `1,5E-05` unless commas delimit. An integer beyond `BIGINT` makes its column `HUGEINT`. Beside fractions, one whose digits a `DOUBLE` would change makes it `DECIMAL` | `1,234`, and `1.234` beside semicolons or decimal commas, or beside dates such as `15.01.2026` between tabs or bars, unless a number such as `1.234,5` decides; `12,37` beside decimal points, or between commas if no column shows its meaning; `(5)` or `5-` beside other numbers; an integer that no type holds exactly with the rest of its column |
| Dates and times | ISO 8601, `2026/01/15`, `15 Jan 2026`, `January 15, 2026`, and `1/15/2026` if its column shows the order, each with a 24-hour time of up to 9 decimals, which an offset, `UTC` or `GMT` may follow | `1/5/2026`, two-digit years, AM and PM, other zone names such as `CST`, several formats in one column, `9:30` beside `24:00`, values with and without an offset, nanoseconds beside a date outside 1677 to 2262 |

A column is `BOOLEAN`, a number, a date or a time only if all its values are. Numbers with leading zeros, a currency sign or a unit stay text, as do ISO timestamps that all have a single file extension such as `.parquet` after the time or `Z`, `110'165`, `"12,37"` between commas if another column has decimal points, `12.345.678` without semicolons or a number such as `1.234,5`, and a column with `n/a` or `0000-00-00`. A code such as `92343E102` is a number if the rest of its column is.

Without the option `header`, a first line with a number or a date of its column's type is refused. With `columns`, the first line must have their names, or a value that is not text.
Beyond the first GiB of an uncompressed file, an error may count lines from a byte offset, which it names.
