# Reading Delta Lake and Iceberg tables

**Problem.** Directories with a log were refused, and the error recommended a pattern, which silently counted replaced and deleted
rows. A one-commit Delta Lake table was read as plain files, uncommitted ones included.

## Where the log is applied

| Option | Result |
|---|---|
| The crates' own readers on workers | Rejected before building. They would bypass our pruning, request merging and ASOF cells, and put a second Arrow in the worker |
| Only take the file list from the log | Rejected. Renamed columns read as NULL, swapped names read as each other, and column mapping has no partition directories |
| The client resolves the snapshot and translates it into the catalog's terms | **Chosen.** Queries on an added table read no log |

The translation has three parts.

- **Schema.** The table's record already stores each distinct Parquet schema once, and the scan never uses the footer's names. Renaming the fields
  of that copy, by ID or by physical name, handles renamed, dropped and recreated columns at any depth without a change to the scan. The
  original names are lost, so a refresh after a schema change reads all footers again.
- **Partition values** become a `name=value/` path beside the key, which the Hive code parses. Putting them in the stored schema would have
  given the version record one schema for each partition.
- **Deleted rows** are a Roaring bitmap in the manifest, and the scan adds a filter on a virtual column that is decoded from it. Every shortcut
  through row counts and bounds already checks for unproven filters, and a file without a bitmap proves this one. Cutting splits around
  deleted rows was rejected before building: each scattered deletion would make a split.

I guessed that the filter made all other code right. It did not: the logical planner turned `OFFSET n` into `rowid >= n`, and a test counted
17,143 rows instead of 14,856. That rule now requires consecutive positions.

Equality deletes would need an anti-join for each sequence number, and are refused.

## Dependencies

Delta Kernel 0.32 has no default engine yet, so 0.30.1 is used. Either of its Arrow features, and the Iceberg crate too, enables features of
crates below DataFusion (`uuid`, `url`, `flate2` and others). `arrow-59` would add a third Arrow; `arrow-60` adds `aws-lc` and the cloud clients
of `object_store`, which we never construct. Stripped, the client grew from 184 to 194 MB, and the worker stayed at 104 MB.

The kernel reads through an adapter over our store. It lists from the listing that found the log and fetches each object once. Of the Iceberg crate
only the parsers are used, on bytes that we fetch. Its manifest parser fails on a partition field whose name Avro escapes, so that is refused by name.
The kernel's engine fetches a presigned HTTPS URL in a log by itself.

## Which Iceberg metadata file is current

Only the table's catalog knows. Requiring the metadata file's URL would make `table refresh` useless, so a directory first took the highest version, and
refused the ambiguous cases that can be seen: a tie, and a recreated table. But a file whose writer crashed before the catalog's commit
looks like any other, so that default could return uncommitted rows. Now the user asks for the highest version with a pattern, which a refresh keeps.
A client for Glue and REST catalogs would be both exact and refreshable.

## Patterns

A pattern could have been intersected with the snapshot. That differs silently from DuckDB, which reads what matches, so it is refused. Logs are looked for
in every enclosing directory, since column mapping and Iceberg's object-store layout use random subdirectories. That is three or four concurrent LISTs
for each level. An Iceberg table's data outside its own directory is not recognized.

## Timings

Main after 99e002d, opt-level 3, `standard`, one local node, 32 cores at a load average of 32 to 88. Seconds from the call to its return, medians of three.
The query is a count and a sum; on 5,000 files it selects one partition. Each pair is the command line, then Python.

| Table | `table add` | `table refresh`, unchanged | Query by name | Query by URL |
|---|---|---|---|---|
| Plain files, 300 rows | 0.63 | 0.36 | 0.44, 0.47 | 0.64, 0.52 |
| Delta Lake, the same in 3 commits | 0.73 | 0.47 | 0.42, 0.40 | 0.52, 0.61 |
| Iceberg, the same | 0.81 | 0.50 | 0.43, 0.35 | 0.69, 0.67 |
| Plain files, 20 million rows | 0.56 | 0.31 | 0.60, 0.61 | 0.67, 0.70 |
| Delta Lake, the same files | 0.66 | 0.37 | 0.55, 0.57 | 0.72, 0.82 |
| With a random 1% of the rows in deletion vectors | 0.69 | 0.56 | 0.71, 0.73 | 0.79, 0.76 |
| Iceberg, the same rows | 0.74 | 0.41 | 0.60, 0.52 | 0.78, 0.79 |
| Delta Lake, 5,002 files in 100 commits | 2.17 | 0.97 | 0.63, 0.48 | 5.11, 5.20 |
| Iceberg, 5,000 files in 50 manifests | 2.33 | 1.07 | 0.55, 0.43 | 5.17, 5.03 |

A log adds 0.1 to 0.2 s to `table add`. A query by URL reads every footer, although the log's partition values could prune first.

**Not tested:** tables that Spark, Databricks or Trino wrote. deltalake 1.8 and pyiceberg 0.12 wrote the test tables. The tests encode deletion
vectors and delete manifests themselves, and those libraries' readers confirm them.

## Refused logs, at 1bd77706

A Delta Lake version is refused if the log has neither commit 0 nor a checkpoint up to it, or if one of its commits is empty. So is a truncated Iceberg manifest, and a manifest list with fewer files than `total-data-files` or `total-delete-files`, unless the list of the snapshot's parent shows that the total was too high.

The highest Iceberg version that is shown to be committed is still refused if another file contradicts it: one with another `table-uuid` or a later `last-updated-ms`, a higher version
in another of the table's directories or, without a hint, a second file with that version or with version 0.

If log cleanup deletes a listed file before a query or a refresh reads it, the table is listed again, up to three times.
