# Writing tables exactly once

**Problem.** Analysts could not keep a derived table, and a data engineer could not sort an arrival-order archive. Workers
crash and run twice, so a writer must not let a second attempt's files count.

| Option | Result |
|---|---|
| Adopt a query's result files as the table | Rejected before building. They have 8 MiB and no page index, and a lifecycle rule or a deletion of results would destroy the table |
| A second kind of result stage in the runtime | Rejected before building. The commit object would need file descriptions, and the runtime would learn about partitions |
| An operator that stores files under random names and emits one row for each | **Chosen.** The existing commit protocol selects one attempt's rows, and so its files. The runtime did not change. The row carries the file's index, so the client reads no footer |

The client commits the dataset version. A worker could, which would let a write be detached, but workers would then need
the right to change the catalog.

**Garbage.** Each write has a directory and a record that is created once. Without that record, `gc` would have to read every
manifest of every version to learn which files are in use. `gc` creates an empty record for a directory that is a day old,
so a client that was paused for that long fails instead of committing deleted files.

**`COPY`.** Other programs list the user's directory, so a loser's file there is a duplicate, and deleting losers afterwards
misses a paused attempt that wakes later. Files are therefore written like a table's, and a second query copies the committed
ones to fixed names with `If-None-Match`. That moves the bytes twice. S3's `CopyObject` would avoid it, but the stand-in lacks it.

**`table optimize`.** One unit is the set of files whose bounds on the first partition column overlap. My first idea for
timestamps was to merge files whose UTC dates overlap. US sessions end after midnight UTC, which would chain all days into one
unit, so files merge if their time ranges overlap or start on one date. A write's record lists the originals with their
ETags. `table refresh` needs that list to leave those out, and to notice a vendor's correction.

A deleted original is ambiguous: the user may have freed space or removed data. Keeping the rows loses nothing.

**`CREATE MACRO`.** In DuckDB it is persistent. Released shell scripts use it for one run, and would fail at their second run
and change the team's catalog. So it stays temporary wherever that has an effect, and `PERSISTENT` shares it.

**What a second reader found.** Each of these lost or repeated rows, and none was caught by my tests.

| Fault | Cause | Fix |
|---|---|---|
| A temporary backup held the rows that replaced its table | Definitions before a query were text that every later statement evaluated again. That was right while tables could not change | Only definitions directly before the last statement stay text. Others run once |
| `DROP TABLE` of such a temporary name dropped the shared table | The same text was not searched | The same |
| A watermark in a variable moved with each `INSERT` | Variables were expressions | They are evaluated once and bound as parameters |
| `INSERT ... VALUES` rounded a `BIGINT` beside a `DOUBLE` | The rows' common type came first | Each entry is cast |
| Rewriting an optimized day's directory counted its rows twice | The copy outlived its originals, and their replacement was added | `refresh` fails if a new file overlaps such a copy |

**Timings.** Commit f2040c2, `standard`, one local node, `coldq generate --days 1 --quotes-per-day 30000000 --layout arrival`.
Each figure is one run, from the call to its return, on 32 cores at a load average of 90.

| Statement | Command line, s | Python, s |
|---|---|---|
| `CREATE VIEW` | 0.29 | 0.22 |
| `CREATE TABLE AS`, 100 rows; 30 million | 0.73; 3.35 | 0.82; 2.43 |
| `INSERT`, 100 rows | 0.76 | 0.84 |
| `COPY`, 100 rows; 30 million by venue | 1.23; 6.18 | 1.09; 4.83 |
| `table optimize`, 30 million rows | 5.54 | |
| `--table` with a CSV file of a million rows | 3.27 | |
| 200,000 rows by `pandas.read_sql`; by `to_pandas` | | 5.55; 0.83 |

Publishing takes about 1 s of the large `COPY`.
In `read_sql`, PyArrow takes 1.1 s to convert one column of zoned nanosecond timestamps, where pandas would take 0.23 s.

## One version for each write

`INSERT` loaded the catalog, its query loaded it again, and its commit compared only column types. So it appended to a table that another
statement had replaced. The query now reads the version that the commit starts from. A table's identity is its URL, which
is new for each `CREATE TABLE`, so no stored field was needed. Comparing whole records would have failed concurrent insertions.

## Deleting the files of old versions

Deleting version records was the first design, and is unsafe: a paused writer could create a freed number again and report a commit that
no reader sees. Records therefore stay, and a marker names the first retained version. A written file never returns to the dataset, so
comparing with that one version suffices. Manifests are keyed by their contents and can return, so only those that name a deleted file are deleted.

## The width of `table optimize`

Each task writes its own files, so a width chosen for latency gave files of 7.5 MB. Such a file has one row group, whose bounds show no order,
and the footer declared none. Footers now declare it, and a step gets the fewest tasks that sort in memory.

40 machines of 2 cores, `standard`, a pyarrow day in arrival order with 734 million quotes in 16.5 GB, one run each:

| Tasks | Seconds | Dollars | Workers' CPU s | Invocations | Mean file, MB |
|---|---|---|---|---|---|
| 690, about the earlier default | over 50 (the timeout) | | 1,641 | 2,226 | |
| 320 | 48.4 | 0.54 | 1,213 | 1,039 | 19 |
| **184, the default** | 45.8 | 0.26 | 1,177 | 365 | 34 |

690 tasks got a second exchange level. With 184, sampling the keys ended at 4.2 s and read 6.9 GB, the scan ended at 20.8 s, and the
sort ran from 16.3 s on. Sort tasks took 12 s on average and 20 s at most, so the last one started 10 s late; two were backups. Workers' CPU time fills only 15 s of
the 80 cores, and the same cores run the store. A local profile (1.3 µs a row) is flat: 25% kernel, 17% Parquet encoding, 15% `take`, 8% exchange encoding and 4% sorting.

The run took 5.0 µs of core time for each row. **Extrapolated, not measured,** 2.9 billion rows on 500 cores take 29 s and $1, against a target of 30 s. That day has about
730 tasks, and a second exchange level would add to it.

Concatenating the row groups into larger files would move the output twice more. It was not built, because queries already match the generator's sorted files of 69 MB:

| Query, alternating on the same cluster | Optimized copy | Generator's sorted day |
|---|---|---|
| ASOF join of a median symbol | 0.54, 0.46, 0.52 s; 334 kB | 0.46, 0.66, 0.41 s; 300 kB |
| Widest spread by symbol | 1.17, 1.35, 1.95 s; 659 MB | 1.34, 1.20 s; 734 MB |

## Timings of upkeep

Main after 99e002d, opt-level 3, `standard`, one local node, 32 loaded cores. Medians of three, except the last two rows. Each pair is the command line, then Python.

| Seconds | 300 rows | 20 million rows |
|---|---|---|
| `CREATE OR REPLACE TABLE AS` | 0.82, 0.70 | 2.39, 2.53 |
| `INSERT` | 0.83, 0.82 | 2.55, 2.30 |
| `COPY` | 0.94, 1.04 | 2.90, 2.53 |
| `table optimize` | 0.91 | 4.81 |
| `gc --version-retention` (plain `gc`: 0.4) | 1.37 for 66 versions and 5 files | 1.16 for 13 versions and 152 files |

## The exact rules, at 1bd77706

Files have up to 64 MiB, with Zstandard and a page index. If the client is lost before the commit, `coldq gc` deletes them after a day.
A statement that ran twice reports the total cost. The history lists each run, with the statement's outcome. `cancel` takes either ID; for a temporary table, only that of the running query.
A column that has only Parquet's null type reads as `INTEGER`.
