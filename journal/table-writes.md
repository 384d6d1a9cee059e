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

Publishing takes about 1 s of the large `COPY`. The statement's printed time and cost cover only its first query.
In `read_sql`, PyArrow takes 1.1 s to convert one column of zoned nanosecond timestamps, where pandas would take 0.23 s.
