# Known wrong answers that were examined again

These come from the list of known bugs, K12 to K16 and K19. Each was checked for a fix. The reference is a single-machine run over the same objects.

| ID | Case | Result |
|---|---|---|
| K12 | A pattern matches plainly named data files of an Iceberg table elsewhere, and shows deleted rows | No wrong answer: the query names files, and DuckDB gives the same rows. Nothing in or near the files points to the log, as `tests/lake/test_plain_files.py` asserts. The footer key `iceberg.schema` shows who wrote a file, not whether a log governs it, so a refusal by it would also refuse files that were copied out of a table |
| K12 | A Hadoop table's metadata has moved | No fix: the old directory is unchanged, and is a valid table at its last commit |
| K13 | `table optimize` changes the order of ties | Intended. The dataset order decides ties, and sorting is the command that changes it. Each version keeps its own order |
| K14 | An unknown writer's statistics are wrong; a page without a checksum is corrupt | No wrong answer by the reference, which trusts the same bounds and pages. Testing a bound means reading the rows that it prunes, and a changed value without a checksum is a valid file |
| K14 | A damaged file has neither a Parquet suffix, nor the first or last bytes of one | No fix: it equals any other object, such as a `README`, and refusing those refuses ordinary directories |
| K15 | An earlier release sorted a file and its moved copy, or stored UUIDs as text | No fix for the UUIDs: both readings stored [the same bytes](../catalog-conversion.md#what-no-reader-can-tell). Doubled rows could be counted, but ticks repeat legitimately, so a count is one more guess. A doubling whose record names a hidden copy is detectable, and is a bug of its own |
| K16 | Two transactions each read the catalog that the other writes, and both commit | No wrong answer: each statement equals a run over the versions that it pinned, and the manual promises serializability for one catalog. See below |
| K19 | Another reader lists a result's directory, or lists an export while `APPEND` completes | No fix: S3 has no atomic change of several keys, a listing is no snapshot, and a paused attempt can write after any cleanup. `result --urls` gives the committed files, and each listed export file is complete |

**K16.** Validating the other catalog just before the commit only narrows the window. A full fix exists on paper: each transaction stores its intent in its own catalog, and then reads the other's intents and versions.
It would fail an analyst's transaction on their own catalog whenever the shared tables change, as they do each night, and a killed client's intent would block readers who may not delete it. It is not built.
Files that are read by URL have no version that a commit could depend on.
