# Measurements of components

Each figure is from the commit that it names. [Performance](../docs/performance.md) has those of whole queries.

## Reported and estimated cost

These ratios are for the
benchmark and TPC-H at default widths under `standard`, one run each, at commit c3f5a74. The 32-core machine had a
load average of 75, which lengthens the queries:

```sh
python -m benchmarks cost --quotes-per-day 10000000 --days 4 --tpch-scale-factor 1
```

| Ratio | Geometric mean | Range | Queries |
|---|---|---|---|
| Reported over metered dollars, several workers | 1.02 | 0.87 to 1.11 | 57 of 62 within 10% |
| The same, one worker | 1.01 | 0.86 to 1.32 | 14 of 24 within 10%. One PUT is an eighth of a look-up's cost |
| Estimated over metered dollars | 0.78 | 0.25 to 1.72 | 79 of 86 within a factor of 2 |
| Estimated over elapsed seconds | 0.87 | 0.27 to 1.77 | 77 of 86 within a factor of 2 |

## Client speed

`python -m benchmarks.client_timing` measured these at commit 673c5e0, on 16 cores of a 32-core AMD EPYC. The other cores
ran another benchmark from the 15th second on.

| One row under `zero-latency`, 20 runs | Median | Worst | Median overhead | Worst overhead |
|---|---|---|---|---|
| Command line, from process start to exit | 31 ms | 36 ms | 17 ms | 24 ms |
| Shell | 17 ms | 29 ms | 6 ms | 15 ms |
| Python, after `import coldq` | 19 ms | 23 ms | 6 ms | 11 ms |

The overhead is all time outside the worker's process, with planning and the store's responses.

| 50 million rows (487 MB) under `standard` | Seconds in 3 runs | Median share of the 50 MiB/s link | CPU seconds |
|---|---|---|---|
| Parquet file | 9.5 to 9.6 | 97% | 0.8 |
| Arrow | 9.9 to 10.1 | 94% | 6.5 |
| CSV | 9.8 to 9.9 | 94% | 15.0 |
| JSON lines | 9.7 to 10.0 | 95% | 22.7 |
| Shell, CSV, without the query's own time | 9.7 to 9.9 | 95% | 14.8 |
| Python batches, with interpreter start | 10.0 to 10.3 | 91% | 7.3 |

No client's peak memory exceeded 145 MB. Text is formatted on up to 8 threads. CSV needs 1.6 free cores to keep up with the link,
and JSON needs 2.4.

## Catalog and scan

Measured at commit `c645390` or just before it, on a 32-core AMD EPYC machine with a load of 60 to 90 from other work.

| Measurement | Profile | Result |
|---|---|---|
| `coldq query --dry-run --workers 2000`, 170,610 files of 8 row groups, one day; 20 runs | `standard` | p50 0.16 s, p95 0.22 s |
| The same for all 470 days, with one column and with four | `standard` | p50 0.52 and 0.63 s, p95 0.64 and 0.75 s |
| `table add` of those files | `standard` | 42 s, with 1.4 GB of client memory |
| The same again, with none changed | `standard` | 11 s, of which 1.3 s is CPU |
| One worker scans 479 MB; the link needs 2.09 s | `fault-free` | 2.12 to 2.26 s for the task |
| Bytes fetched over the bytes of 1 to 9 columns, on 1 to 26 workers | `fault-free` | 1.00 to 1.06 |

The catalog came from `coldq generate s3://coldq/ticks --days 470 --quotes-per-day 29000 --symbols 2000 --rows-per-file 80
--rows-per-row-group 10`. To time decoding alone:

```
cargo run --release -p coldq-scan --example decode_benchmark -- DIRECTORY "SELECT ts, bid FROM t WHERE symbol = 'FXXH'"
```

## Conformance of the stand-ins

Results with 4 nodes and seed 0, on a 32-core AMD EPYC that other jobs used at a lower priority:

| Profile | Within 10% | Inconclusive | Outside | Measured at |
|---|---|---|---|---|
| `standard` | 65 | 5 | 0 | a433807 |
| `fault-free` | 63 | 0 | 0 | d1cd090, with the bandwidth section repeated on a later build |
| `zero-latency` | 22 | 0 | 0 | d1cd090 |
| `chaos` | 70 | 0 | 0 | a433807, with the faults section repeated on a later build |
| `throttled` | 57 | 11 | 0 | d1cd090 |
| `single-partition` | 64 | 6 | 0 | 7b850c4, with the bandwidth section repeated on a later build |

The inconclusive figures all concern rare faults. Some figures of `standard`:

| Figure | Profile | Measured |
|---|---|---|
| GET p50, p99, p99.9 (ms) | 27, 103, 173 | 28.8, 105.4, 175.8 |
| PUT p50, p99, p99.9 (ms) | 41, 125, 210 | 43.0, 128.6, 217.8 |
| Reads and writes a second on one prefix, over all nodes | 5,500 and 3,500 | 5,503 and 3,501 |
| Cold start p50, p99 (ms) | 250, 600 | 257, 606 |
| Concurrent workers | 10,000 | 10,000 |
| Slow workers, duplicates, crashes, pauses (%), from 102,000 calls | 1, 1, 0.3, 0.2 | 1.01, 0.95, 0.29, 0.16 |
| Time until 99% of 2,000 probe workers run | | 1.31 s |

A slow worker's slowdown measures 10.0 to 10.3 while cores are free, and 13 to 20 while it must also wait for one.

## The store on one machine

From `cargo bench -p coldq-store` at or before ee8a928, on one 32-core virtual machine with ext4 that other jobs overloaded
at the time. Each node has two threads, and blocks have two copies.

CPU time per request, summed over 8 store nodes and over 3 index nodes, under `zero-latency`, from one
run. Profiles with latency batch the index calls, which roughly halves the index's share of small requests.

| Request | Store nodes | Index nodes |
|---|---|---|
| GET, missing key | 84 µs | 29 µs |
| GET 1 KiB | 91 µs | 40 µs |
| GET 4 KiB of a 16 MiB object | 155 µs | 33 µs |
| GET 8 MiB | 11.3 ms | 0.5 ms |
| LIST 45 keys | 141 µs | 50 µs |
| PUT 1 KiB | 147 µs | 295 µs |
| PUT 48 KiB | 392 µs | 1.1 ms |
| PUT 128 KiB | 2.3 ms | 0.5 ms |
| PUT 16 MiB | 121 ms | 3.2 ms |
| Delete 1,000 keys | 1.4 ms | 30 ms |

These requests arrive together and share their wake-ups. At 1,200 to 1,700 requests a second (`-- sparse`), a small GET
costs 380 and 160 µs, and a small PUT 500 and 1,000 µs.

| Scenario | Result |
|---|---|
| Longest request while an index node is killed, paused or partitioned | 1.06 s |
| The same for a store node | GET 0.25 s, PUT 0.91 s |
| 2,000 GETs of one 10 MB object through 8 store nodes | 6.1 CPU seconds; 1.2 s at a load average of 45 |
| Peak memory with 4,000 GETs and 400 PUTs of 4 MiB at once on one store node | 373 MB |
| Peak memory of an index node | 292 MB |
| Idle, among 1,000 store nodes and 24 index nodes | store node 26 MB; index node 35 MB |

## The store on many machines

From `cargo run --release -p coldq-store --example machine_load`, on each of 48 two-core virtual machines whose network uses
those cores, under `zero-latency`. One run each; rates are the median machine's.

| Load | MB/s | CPU of the machines, ns a byte | Commit |
|---|---|---|---|
| Plain TCP, all to all | 178 | 7.0 | |
| Coded GETs of 1 MiB, cached | 159 | 8.6 | 2c8d4d6 |
| The same from an empty page cache; the host may cache the disks | 139 | 9.7 | 2c8d4d6 |
| Cached and cold with 960 store nodes, 20 per machine | 142, 118 | 10.2, 12.3 | 2c8d4d6 |
| Coded PUTs of 48 MiB | 111 | 12.4 | 2c8d4d6 |
| Two copies: cached GETs, cold GETs, PUTs | 151, 141, 104 | 8.8, 9.8, 11.9 | e7679a7 |
| Repair of one node, in total: shards, copies | about 70, 190 | | e7679a7 |

An ASOF join on 16 such machines under `standard`, with the stand-ins of 2c8d4d6 and the engine of ee8a928. No query failed:

| Fault on one machine | Queries | Median | p95 |
|---|---|---|---|
| None, on each of two clouds | 23; 15 | 1.64 s; 1.80 s | 2.15 s; 3.50 s |
| Cut off from half of its peers (first cloud) | 47 | 1.80 s | 2.57 s |
| Disk limited to 2 MiB/s (second) | 25 | 2.06 s | 3.22 s |
| 30% of its packets lost (second) | 16 | 2.07 s | 6.17 s |
