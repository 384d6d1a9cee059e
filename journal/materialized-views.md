# Materialized views

## Problem

Bars were a table that a job had to keep in step with the trades. After a correction, a day had 49,000 trades while its bars still counted 49,010, and nothing said so.

## Invariant

A stored partition has the rows that the query gives for the inputs that its fingerprint hashes. A reader computes the fingerprints of its own version, uses the
partitions that match, and computes the rest. So `INSERT`, `DELETE`, `optimize`, `promote`, `restore` and `COMMIT` have no code for views, and a refresh can commit any
partitions at any time without changing an answer.

The options were compared by reasoning; only the chosen ones were built.

| Question | Choice | Rejected, and why |
|---|---|---|
| Who finds a partition invalid | The reader, by a hash of the definitions, the columns' interpretation and the ordered files | Each writer: every command and every transaction would need the view's analysis, and would conflict with a refresh. A version number for each partition: a restore or a new day would invalidate too much |
| Which files a partition reads | One pass moves the partition column down the bound plan, and gives each scan a key or none. The scan's pruning rules then bound the key in each file | Planning the query for each day, and hashing its splits: 250 plans for each reader, and the plan depends on estimates. Trusting the user: a `lag` across days would be wrong without an error |
| How the missing days are computed | The same pass puts the filter on each scan that has a key | A filter above the query: the optimizer does not carry it through `t.ts::DATE = q.ts::DATE`, so the fingerprint and the plan could disagree on what is read |
| A join that crosses days | Right: that input is hashed whole, and `CREATE` says so | Refusing would also refuse a table of symbols. A range of earlier days needs a bound that an ASOF join lacks |
| A window or an aggregate that crosses days | Refused with the cause | One partition for everything is a table |
| What a partition is | A number. The ends of the files' ranges cut the numbers into spans with equal inputs | A list of values: statistics give only ranges, and a file without them has any value. So text cannot partition a view |
| Row order | By partition, then the query's | The query's alone: its keys are positions in the tables, which shift when an earlier day changes |
| Two refreshes at once | The second commit fails, and that refresh plans again | Merging: a paused refresh would replace newer partitions by older ones |
| `CREATE` | Stores nothing | It could not be part of a transaction, and a backfill needs many commits |
| A complete view | One hash of the tables' records skips the manifests | |

Two things are refused because a fingerprint omits them: `rowid`, which depends on all earlier files, and `filename`, which changes when a catalog is copied.

**Local dates.** Pruning had no bounds for local time, only a logical rule for a top-level comparison. A file's first instant need not have its least local date:
St. John's went from 00:01 back to 23:01. The bounds now use the offsets of the first and the last day, and every scan has them.

**A plan that looked sorted.** A write skips its sort if the plan only filters one table. That holds for the query of such a view, but not for the view's order. The
computed rows are therefore always in a union, with an empty input if nothing is stored.

## Evidence

At 76ab496a, `python -m checks.views` found no difference from DuckDB in 20 sequences on `zero-latency` and 4 on `chaos`: 3,093 comparisons, 488 of them with only some
partitions stored. `tests/views/test_random_views.py` adds random joins, windows, subqueries and set operations, of which 120 accepted ones were equal.

Seven defects were injected. The first version of the sequences missed the two that it was run on, since it rarely changed a file of a stored partition in place.
It now writes more rows, and overwrites more files.

| Injected defect | Failed sequences of 25 steps | Fixed test that fails |
|---|---|---|
| Inputs without a key are not hashed | 3 of 3 | Not run |
| NULL is no partition | 2 of 3 | Not run |
| Only the first scan is hashed | 2 of 3 | Not run |
| Bitmaps are ignored | 3 of 4 | `test_restore_revalidates_partitions_and_undoes_a_drop` |
| ETags and sizes are ignored | 0 of 4 | `test_file_that_is_overwritten_with_equal_statistics_invalidates_its_partition` |
| A macro's text is ignored | 0 of 4 | `test_changed_definition_of_an_input_invalidates_every_partition` |
| `gc` never deletes a view's files | 0 of 3; it changes no answer | `test_gc_deletes_the_files_of_a_dropped_view` |

Other tests found two errors. The name of a recursive table was refused as a table outside the catalog. Each refresh committed a needless version, because a rebuilt
manifest differs from a decoded one in a field that is not stored.

## Measurements

All ran on `standard` with one node, on a shared 32-core machine at a load of 150 to 330. So bytes and dollars are comparable, and times are upper bounds.

**A new day.** `REFRESH MATERIALIZED VIEW` with one of two sorted days of 297 million quotes missing, alternating with `CREATE TABLE AS` of the query for that day.
Dev profile at 76ab496a. The minute bars had equal checksums; the join was not compared at this size.

| View | Scanned: refresh, table | Exchanged: refresh, table | Refresh | Table |
|---|---|---|---|---|
| Minute bars, 1.56 million rows, three runs | 102.8 MB, 102.8 MB | 28.1 MB, 26.3 MB | $0.0060 to 0.0080 | $0.0059 to 0.0062 |
| Trades with their quotes, 14.8 million rows, one run | 1,580 MB, 1,584 MB | 431 MB, 430 MB | $0.046 | $0.050 |

**A year of daily bars.** 252 days of 8,000 symbols: 2.0 million rows in 51 MB, with the checksum of the query. `coldq query --output x.parquet`, from start to exit,
release build of b4c10a7d, three series of four runs. The target is 1.5 s.

| Query | Best series | All runs |
|---|---|---|
| An aggregate of all rows and columns by symbol | 1.10 to 1.25 s | 1.10 to 2.52 s |
| `SELECT date, symbol, close` | 1.27 to 1.37 s | 1.27 to 2.33 s |
| `FROM bars`, a result of 31 MB | 1.98 to 3.23 s | 1.98 to 4.84 s |

The last one misses the target even in its best run: the query took 1.3 s, and the result needs 0.6 s on the client's link after it.

A release build of 1bd77706 under `standard`, on 12 cores without builds, took 0.66 to 0.88 s, 0.81 to 1.26 s and 1.82 to 2.26 s for these three, in six runs on
2,016,000 other bars of eight columns. The last result had 42 MB and equalled DuckDB's. Its query took 0.86 to 1.40 s and the rest 0.85 to 0.97 s, so only downloading
before the outcome exists could meet the target.

**The check of the fingerprints.** `--dry-run` of one symbol's day on the 14 TB catalog of `plan-archive`, with nothing stored, the same build, three runs each:

| View | Files | Time | Client CPU |
|---|---|---|---|
| A plain view of the join | | 0.14 to 0.25 s | 0.04 s |
| Bars | 10,260 | 0.30 to 0.39 s | 0.07 s |
| Trades with their quotes | 206,280 | 1.87 to 2.03 s | 0.67 s |

## Left open

- From a table's change to the view's next refresh, each reader pays that check, also if it asks for one stored day. Hashes for each manifest could limit it to the changed ones.
- `table optimize` changes the files, so a refresh before it is wasted. A fingerprint cannot know that a sort leaves a view's rows unchanged, and with `last(price)` it does not.
- Steps run one after another. Each has up to 5 billion input rows, so a backfill is wide, but ten scattered corrections take ten queries.
- The fingerprints take about 22 bytes a day in the version record, which every query reads.
- A refresh lists all written objects, to find lost files and new ETags.

## The exact rules, at 1bd77706

While partitions are missing, each reader also loads the tables' file lists, which takes 2 s for 200,000 files.
File statistics decide which partitions a file affects, so a change of a file that spans days invalidates each of them. Releases without this feature cannot read a version that has such a view.
