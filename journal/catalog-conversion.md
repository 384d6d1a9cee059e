# Converting catalog formats 1 to 3

## Problem

Format 3 repaired the mistakes of formats 1 and 2 at each refresh and query: 1,091 lines in eight files, and further branches in the refresh, the
table builder and the scanner. It compared rows to split inserted rows from a misread copy, and for that the scanner could reproduce the old bugs. It
still left six kinds of wrong answer, because a repair that was not possible did nothing.

## When to convert

| Option | Result |
|---|---|
| A `catalog upgrade` command | Pinned versions and read-only users need the old decoders anyway, and users would have a required step |
| All tables, at the first commit | One missing `write.json` would block every commit, and a `CREATE VIEW` would rebuild the manifests of all tables |
| Each table, at its first change (chosen) | A format 4 version can hold an unconverted table, with an `UpgradeState` that only this module interprets |

The stored scan list is all that a query needs, so decoding takes no request.

## Which columns may be wrong

The first idea was a rule on the table's record alone, so that queries would check nothing. It fails: format 2 copied a UUID as text, so a fully optimized
table of UUIDs has the same record as one of symbols, and ordinary ticks must not be refused. The originals' footers tell them apart, but may be deleted or
archived, and `gc` deletes old manifests. Version records are never deleted, and have the layouts of all files and the columns at each step of `optimize`. So
every rule reads those, and gives the same result whatever has happened to the originals. The price is one call before a query plans an unconverted table.

The rules are conservative. At first every change of a declared type refused the copies. Format 1 declared all columns, so that refused its ordinary ticks after `--type id=BIGINT`. An integer type that all inputs store no longer counts as declared.
A `FLOAT` that was copied exactly and then declared a `DOUBLE` is refused like a rounded one. NULLs in a partition column alone
would have refused a correct copy with one inserted NULL, so they count only if some step of `optimize` ran while the column was no partition.

What is lost: format 3 could split inserted rows from a misread copy and decode a written UUID `BLOB`. Such a column is now refused until the user accepts it.

## The earlier known issues

| Issue | Now |
|---|---|
| UUIDs are text or `BLOB`s until a refresh | Flat ones have their type at once. Nested ones are refused |
| An inserted UUID has 36 bytes as a `BLOB` | Refused, also if the column becomes a `BLOB` later |
| A copy keeps a field, a type or a column that the files no longer give | The refresh reads the sources' footers, and infers columns from those. For a promoted copy the old manifests describe them. Describing them like the copy made a lone directory a partition, which changed another file's values. That remains the fallback after `gc` |
| A copy with a deleted or archived original keeps misread values | Refused |
| Text is read as a nested UUID | That decoder is deleted |
| Rounded values stay after `gc` | Read again, or refused |
| A Delta Lake version lacks rows once its commits have expired | Refused while the directory has a data file that the version lacks |

## What no reader can tell

- `CREATE TABLE t AS SELECT u` of a UUID and `SELECT u::VARCHAR` stored the same file and record, and so did a nested UUID and a nested `BLOB`.
- Once both the log and the omitted file are deleted, a truncated Delta Lake version has the same objects as a complete one.
- Format 2 stored nothing when a refresh saw an original deleted. Those deletions must need no decision, so unseen ones are promoted too. A copy of both sides of a
  compaction then keeps the rows that it already had. A test showed that this would also count a day twice that was moved to another partition with new ETags, which format 3 refused. So the
  first refresh asks about a new file with the exact size of such an original, which the old manifests give. If `gc` has deleted them, it asks about every new file.
  Random sequences found the same doubling in a copy of format 3 that was promoted for its inserted rows, so the rule covers every retired original whose deletion was not recorded.
- A file that format 2 listed beside a deleted original of its day is a late file or a compaction. The first refresh asks, as that of format 3 did, although the
  deletion itself was seen. Not asking would make a doubled day permanent.

## Check

Each old binary ran 40 random sequences of ten steps (uploads, insertions, deletions, refreshes and two sort orders), and indexed two tables of 2,100 files. Of the tables
that it did not refuse itself, all 37 of 75e2dba and 36 of 39 of e11a78a had its rows, in its order, before and after the first refresh. That refresh asked about a late file in the other three.

The module was meant to be much smaller than the repairs, and is not: it has about 1,450 lines, of which 540 decode the old records and manifests, 440 convert and
320 find refused columns. Without the last, the repairs' wrong answers would return.

## What the first refresh asks, at 1bd77706

For a copy of format 2 with a deleted or archived original, it asks about each file that overlaps a deleted original or has its size.
If a retired original is missing, and neither its deletion nor its size is recorded for the conversion, it asks about every new file, which may be a move.
It reads the footers that formats 1 and 2 indexed again. Until then each query checks the table's metadata, which can take a request for each version of those formats, and bounds that may be wrong prune nothing.
An archived file that format 2 indexed, and that fastparquet may have written, has no bounds for its dictionary-encoded columns.
