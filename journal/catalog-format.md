# Catalog format

**Problem.** A cold client must plan a one-day query on 100,000 files in 400 ms and the whole archive in 1 s. A round
trip has a median of 27 to 41 ms and a p95 of 73 to 92 ms, and the client's link carries 50 MiB/s. So both serial round
trips and bytes count: 100,000 files of 14 row groups have about 450 MB of metadata.

## Decisions

| Question | Options | Choice and reason |
|---|---|---|
| Finding the latest version | LIST then GET (2 trips); a mutable pointer (can be stale after a crash); both at once | Both at once. The LIST is the authority and the copy is used only if it agrees: 1 trip |
| Manifest encoding | Parquet; sections of Arrow IPC under zstd | Sections. Projecting a Parquet manifest needs its footer first, which is one more trip. Section offsets fit in the version record, which is 57 kB for 352 manifests |
| Footers | Workers read them; the plan carries byte ranges | The plan carries them up to 40,000 row groups, so a worker's first request is for data. Above that the plan would cost more to move than a footer read, and splits are whole files |
| Statistics on rebuild | Cast the old bounds; keep each file's raw index | Keep the raw index in a section that queries never read. Casting back is lossy when the file that widened a column is removed |
| A writer loses the race | Rebase always; list again | List again if the winner changed the same table. Rebasing would replace a newer listing with an older one |

These were chosen by counting trips and bytes. The alternatives were not built.

## Measurements

`coldq query --dry-run`, `standard`, one store node, 100,000 files, 20 runs, on a shared 32-core machine. The dry run
includes process start and task assignment, but not the upload of the plan.

| Query | p50 / p95 at `5add947`, load about 100 | CPU | p50 / p95 at `7cf88cf`, load about 1,000 | CPU |
|---|---|---|---|---|
| `SELECT 1` | 0.10 / 0.12 s | 23 ms | 0.09 / 0.12 s | 18 ms |
| One day | 0.17 / 0.22 s | 48 ms | 0.18 / 0.25 s | 45 ms |
| One symbol, all days | 0.44 / 0.56 s | 260 ms | 0.46 / 0.74 s | 204 ms |
| Everything, 2,000 workers | 0.60 / 0.74 s | 415 ms | 0.82 / 1.10 s | 392 ms |

The CPU difference is mostly the reuse of one zstd context: creating one per section was 6% of the profile. The whole
archive is bound by the client's CPU, and no function has more than 5% of it.

**Wrong guess.** The first `table add` rebuilt every manifest, on the theory that content-addressed keys would make that
cheap. With no file changed it took 34 s and 30 s of CPU, and downloaded every raw index. Reusing the leading manifests
whose files and columns are unchanged made it 6.5 s and 1.0 s of CPU; the rest is 100 serial LIST pages. Removing the
oldest file still shifts every boundary and rebuilds all. Content-defined boundaries would fix that.

**Wrong guess.** The distinct count of the sort column was the sum over all row groups, which counts each symbol once per
day. It is now the largest sum within one directory.

## At the size of the full archive

170,610 files of 8 row groups (1.35 million), `standard`, one store node, load 60 to 80. Dry runs with 2,000 workers, 20 each:

| Query | p50 / p95 | Client CPU |
|---|---|---|
| `SELECT 1` | 0.08 / 0.11 s | 20 ms |
| One day | 0.16 / 0.22 s | 40 ms |
| One symbol, all days | 0.44 / 0.54 s | 280 ms |
| One column, all days | 0.52 / 0.64 s | 420 ms |
| Four columns, all days | 0.63 / 0.75 s | 500 ms |

Planning was not changed for this. The earlier p95 of 1.10 s was taken at a load of 1,000. The profile is still flat:
page faults about 25%, zstd 10%, the allocator 8%.

The first `table add` took 61 s: about 10 s for 171 serial LIST pages, 12 s for the footers on 128 workers, and 26 s of client CPU,
mostly to build manifests. Building them on up to 16 threads gives 42 s (one run each). The rest was not broken down; it
includes moving the indexes down and the manifests up the client's link. Listing key ranges in parallel could save about 8 s, and [was built later](archive-catalog.md).

A one-column scan of 30,000 of these files on 32 workers took 5.5 s, with 0.4 s of CPU per worker: each file needs its footer and
then its data. 64 files and 96 requests at a time, instead of 32 and 64, gave 4.1 s (one run each). At 2,000 workers, a
task of the whole archive has 85 files.

## What real files needed

- DuckDB types a partition value before decoding its escapes, keeps `007` a string, and reads `NULL` as null only in a
  column that is not a string. All were found by running it.
- A Dremio footer failed with "Expected list element type of I64". The first suspect was the size statistics. The cause is
  a private list under field 15, which the format later made an integer; the Parquet crate does not check field types.
  A footer that fails to parse is now retried without the late column fields.
- Equal deprecated bounds were trusted at first, since order cannot matter for them. Old parquet-mr releases wrote
  corrupt binary bounds (PARQUET-251), so they are ignored.
- The crate's default type for an interval has no months, and nanoseconds overflow on Spark's 9999-12-31.

## The stored keys, at 1bd77706

| Key under `COLDQ_URL/catalog/` | Contents |
|---|---|
| `versions/N` | One version: its author, statement and ancestors' hashes, the definitions, and each table's columns, manifests and their bounds. `N` is 2^64 - 1 minus the version number, so the latest is listed first. Never deleted |
| `versions/0-N-HASH` | A copy of each of the last eight versions, under a key that no other history can overwrite |
| `latest` | A copy of the latest version, used only when a concurrent LIST confirms it |
| `manifests/HASH` | Up to 1,024 files, 4,096 row groups or 524,288 column chunks, in one section per column and granularity; or a part of a table's other state. Deleted only with an expired file that it names |
| `data/` | Written files |
| `retained/N` | The first version whose files `gc` has not examined |

Planning takes two round trips: the version, then the needed manifest sections. Above 40,000 row groups it reads only
file statistics, and workers read the footers. For a table that is sorted by a key, it still reads the statistics of up to
100,000 row groups, and plans runs of 16.

A later release can add fields to format 4. A program that does not know a field still runs queries, unless the version requires that
feature, but refuses changes and `gc`.
