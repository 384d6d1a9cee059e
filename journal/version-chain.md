# Telling two histories of a catalog apart

## Problem

A version was identified by its number. After a restore test, a backup has versions of its own, and the next `s3 sync` to the same prefix
mixes two histories. There are two cases, and the stress test had found only the first:

- The destination's history is longer. Its latest version hides the source's confirmed writes.
- The source's is at least as long. It overwrites every record of the destination, whose confirmed writes are gone.

Loading the latest version took one round trip, and had to stay so.

## Options

| Option | Why not, or why |
|---|---|
| Each record names its parent's hash | The first guess, and not enough. In the first case the broken link can be any distance below the latest. In the second the chain is intact |
| The parent's hash in the record's key | The first record after the fork still collides, and the duplicates can be any distance down the listing |
| A new branch ID when a catalog commits at another URL | Misses a catalog that was restored to its own URL |
| Compare `latest` with the listing | Finds only the first case. A backup taken during a commit has a `latest` of another history, and must work |
| List all versions at each query | About 250 bytes a version, and a second page after 1,000 |
| **Heads:** each commit also stores its record under a key with its hash, and deletes older ones | Chosen. A copy adds heads and overwrites none, so both histories show in one short listing, and both last versions survive |

## Details

- Heads are in `versions/`, and sort before the records. One LIST returns both; a second would add $0.000005 to a look-up of $0.00004. The documented backup
  copies that directory in a step of its own, so heads elsewhere would be newer than the copied records. Earlier releases stop at the first key,
  and so refuse a mixed catalog too.
- Eight heads stay, because a backup fails on a key that is deleted after its listing.
- A head can be old, since `s3 sync` deletes nothing. So ancestors' hashes form a skip list with base 32, of at most 100 entries for 33,000 versions. The records that link version `n` to the latest
  follow from `n` alone. `--dataset-version` reads them in the same round trip, for one LIST and five GETs more than before.
- A partial copy, or one of format 3, may bring no head. A record has a hash of the ETags of the eight before it, which the listing shows
  for free. If they differ, as in any copy under SSE-KMS, those records are read. Modification times would do too, but have whole seconds on S3.
- Where both sides lack hashes, the only sign is a stale `latest` whose record was stored after the newest one. No commit causes that. A clean copy of a catalog with a
  stale `latest` can, and is refused too.
- A head also confirms `latest` by its hash. Under SSE-KMS that should save the second round trip, which was not measured.

Recovery commits the last version of each history as a new version. Merging tables would have to guess.

## Results

`versions/tests/copied_catalogs.rs` copies 600 seeded pairs of histories over each other, whole and in part, with records of format 2 on either side, and interrupts the recoveries. Seed 425 found a
bug: the recovery's first commit overwrote `latest`, the only sign of a history without hashes, so a repeated recovery lost that history. Without the check of the heads, seed 11 fails.

A commit has one more PUT. The metered cost of a one-row `INSERT` rose from $0.000067-70 to $0.000074-75 ([the same runs](commit-backoff.md)).

## What remains

If only earlier releases wrote the destination, a source with as many versions overwrites all its records and `latest`. The same holds for the last commit of a client that
is killed, or cut off, before it stores the head. `catalog/` then equals the source's, plus files that look like those of a killed writer, so no query can tell.

The reported outcomes can, but a scan of them is too slow for a query, and the records are gone by then. At first `history` showed half of those writes as succeeded, and `gc` deleted
their files a day later. Now a reported commit counts only if its version was created while the statement ran. Before `gc` deletes a write that no version names, it checks
the whole history, and keeps all such writes if one commit fails that check. Earlier releases did not report the statement's duration, so its timeout is used. A replaced view or
refresh leaves no trace, and neither does a write without a report, such as any of e11a78a.

A recovery stores the range of numbers from the last ancestor that all histories name. The history shows the writes in that range as unknown, those of the kept
history too, because its records may have been overwritten.

Under `chaos`, 12 clients ran 704 writes, refreshes, listings and `gc`s to completion while others were killed or paused. None saw two histories, and no confirmed row was missing.

## The record's encoding

Postcard has no optional fields, so format 3 had a JSON appendix, table names with a NUL prefix and a Bloom filter in a random ID. Format 4 uses `prost`. That drops unknown fields, so an
older writer would lose them. A list of writer features, as in Delta Lake, depends on each author remembering it. Instead the decoder compares the stored length with the length after decoding, and any difference
forbids commits and `gc`. Only a field that changes answers needs a named feature.

## Copies that cannot be detected, at 1bd77706

A copy cannot be detected if it leaves nothing that tells the histories apart:

- `aws s3 sync --delete` replaces the destination whole.
- A destination without a version of format 4 can be replaced by a source with at least as many versions. One `table refresh` protects it.
  `coldq history` shows a replaced write as `unknown`, and `gc` keeps and names its files, unless the write has no `committed_version`,
  or the source committed that number within the write's timeout before it.
- An interrupted copy may have overwritten only old versions. The latest is then intact, and reading those is an error, unless they precede format 4.
