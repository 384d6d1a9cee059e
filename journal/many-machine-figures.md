# Figures of builds up to `f2040c2` on many machines

Figures from separate virtual machines with 4 GiB per core, under `standard` unless a row says otherwise. Their overlay network uses
their cores, and their speed varies by up to a factor of two. [Benchmark](../docs/benchmark.md#many-machines) describes the command. Bold marks an
unmet target.

## A real-size day on 48 machines

Commit `ee8a928`, on 48 worker machines of two cores, with `--real-size --earlier-day-fraction 0.1 --seed 9`. The phase `limits` measured:

| Probe | All machines | Median machine | Slowest machine | CPU time outside the probe |
|---|---|---|---|---|
| TCP, all to all | 8.9 GB/s | 179 MB/s | 129 MB/s | 6.0 ns per byte |
| Direct disk reads, which the hosts may have cached | 114 GB/s | 2,424 MB/s | 741 MB/s | 0.1 ns per byte |
| The store, GETs of 4 MiB | 6.3 GB/s | 131 MB/s | 83 MB/s | 9.0 ns per byte |
| The store, GETs of 4 KiB on one prefix, for 8 s | 6,100 a second | | | 2.3 ms per request, on mostly idle machines |

[The real-size benchmark](real-size-benchmark.md#f2040c2-against-ee8a928) has the runs of `f2040c2` on these machines.

| Target | Result of the 36 single runs that answered |
|---|---|
| Planning takes at most 0.5 s | At most 0.36 s |
| At most 2% of the requests are throttled | None |
| Billed time is at most 2.5 times the CPU time | **8.9 times**, with up to eight workers per core |
| A large scan's last task ends within 1.2 times its median task's end | **1.4** as a median over the scans above 20 GB, and **2.2** at worst |

## 480 cores and 1,000 machines

Single runs at commit `ee8a928`, with default options.

| 30 model-written analyst queries on 480 cores; five days with 6 billion quotes | Sorted files | Arrival order |
|---|---|---|
| Answered within 10 s | 23 | 11 |
| Answered within 20 s | 26 | 17 |
| **Failed** | 2 timeouts of 60 s | 6 timeouts of 40 s, 3 above $5, 1 out of memory |
| Billed time over CPU time | 7 | 12 |

On sorted files, a look-up takes 0.5 to 0.8 s and one day's ASOF join 6.5 to 13.5 s. On 1,000 machines, an aggregate of
490 GB took 35 s for $1.87, but most wide queries timed out while five machines were partly cut off.

On the 480 cores, planning took up to 10.5 s, and up to 47% of a query's requests were throttled. Over 24 scans above 10 GB, the last task ended at a median of 1.85 times the median task's end, and at up to 5.6 times.
Eight analysts had a p95 of 55 s, and a join that took 2.2 s alone took 24 s.

On the 32 queries that it was tuned on, that build used 0.55 to 0.63 of DuckDB's CPU time. On 84 others it used 1.3 to 1.8 times DuckDB's.

## 2,000 workers on 300 machines

Commit `673c5e0`, on 294 worker machines of one core, which is 6.8 workers per core, and 6 index machines of four. The data is 8 days of
1.4 billion quotes in two copies. No answer differed from DuckDB's.

```sh
python3 -m benchmarks cluster start load index benchmark launch reference collect --hosts ... --index-hosts ... \
    --client-host ... --keep-paths-active --seed 2 --symbols 26000 --top-symbol-percent 2 --workers 2000 --runs 1 --timeout 45
```

The run was stopped after 30 of its 64 queries, which ran in a random order. Times are in seconds.

| Layout | Class | Queries | Median | Worst | Target p95 | Mean dollars | Time over roofline, target 1.5 |
|---|---|---|---|---|---|---|---|
| sorted | lookup | 4 | 0.54 | 0.67 | 2 | 0.00004 | 1.1 |
| sorted | scan | 6 | 9.8 | **16.6** | 10 | 0.46 | **3.4** |
| sorted | join, shuffle | 5 | 11.3 | **timeout** | 15 | 0.51 | **7 or more** |
| arrival | lookup | 3 | 3.6 | **4.7** | 2 | 0.013 | **3.4** |
| arrival | scan | 2 | 6.2 | **10.8** | 10 | 0.45 | **4.9** |
| arrival | join, shuffle | 10 | 17.8 | **timeout** | 15 | 1.25 | **3 or more** |

`reordered_quotes` on sorted files and `stale_quotes` in arrival order timed out.

**More workers than row groups make a join slower.** A day has 1,400 row groups here, so the tasks read them repeatedly. Leave the width
to the planner. These are medians of three runs of `effective_spread`, whose answers were not checked; * marks a single run.

| Layout | Workers | Seconds | GB scanned | Dollars |
|---|---|---|---|---|
| sorted | 81, the planner's choice | 3.8 | 6.7 | 0.01 |
| sorted | 2,000 | 5.5 | 12 | 0.18 |
| arrival | 110, the planner's choice | 8.0 | 15 | 0.04 |
| arrival | 600 | 10.6* | 20 | 0.36 |
| arrival | 2,000 | **no result in 42 s*** | | |

The rows for 600 and 2,000 workers have the request budget of commit `1361d6b`. All other figures on this page precede that change.

| Target | Method | Result |
|---|---|---|
| Stragglers raise p95 at most 1.3 times | `--runs 20` on sorted files, against `--profile fault-free` | `spread_by_symbol`: 9.3 against 8.7 s, for $0.26. `effective_spread`: 9.2 against 8.7 s, for $0.26. Uneven machines already lengthen the fault-free runs |
| 99% of the workers run within 1.5 s | The phase `launch`, three queries | **1.6, 1.8 and 2.2 s** |
| A 2,000 x 2,000 exchange takes at most 250,000 requests | The same, `distinct_messages` with its scan; 39 MB per machine enter the exchange | **322,000** in 22 s |
| Reported cost is within 10% of the metering | The same three queries | 1 to 5% low |
| On a cold bucket, joins end within 20 s | `--profile single-partition`, the 18 joins and shuffles once on sorted files | Median 9.4 s. Only `reordered_quotes` took longer, **32.8 s**, and it was not throttled |
| The same with one scratch bucket | `COLDQ_SCRATCH_BUCKET_COUNT=1`, three joins | 6.0 and 7.3 s with little exchange; **50 s** for `quote_bursts`, which shuffles |

## Eight analysts and faults on 64 machines

Commit `c645390`, on 60 worker machines of one core and 3 index machines of two; 286 million sorted quotes a day in two copies. Each row is
the phase `analysts` with `--workers 120 --runs 2`: 72 queries in about a minute, eight at a time. They are all six look-ups, four of the scans
and eight of the joins. The fault starts after about 12 s and lasts 25 s. A destroyed machine stays lost, so the last row lacks two.

All 720 answers equal DuckDB's, and all 720 results were read again after the last fault. The table has p95 in seconds; for fewer than 20
runs that is the worst.

| Fault | 36 look-ups of median symbols, target 3 | 12 of popular symbols, target 3 | 8 scans | 16 joins |
|---|---|---|---|---|
| None, two rounds | 2.4, 2.1 | **6.7, 7.0** | 36, 49 | 22, 33 |
| Power loss, worker machine | 1.9 | **6.6** | 38 | 26 |
| Power loss, index machine | 1.6 | **6.7** | 35 | 21 |
| Pause, worker machine | 2.2 | **7.8** | 33 | 30 |
| Pause, index machine | 1.9 | **9.4** | 36 | 26 |
| Partition, worker machine | 2.1 | **13.9** | 26 | 21 |
| Partition, index machine | 1.8 | **6.1** | 36 | 23 |
| Destroyed, worker machine | 1.5 | **14.0** | 27 | 19 |
| Destroyed, index machine | 1.8 | **6.4** | 28 | 28 |

The target under a fault is 1.5 times the p95 without one. The popular look-ups miss it twice, at 2 times.

## Against a warm Trino cluster

Cold coldq at commit `40fd5d8` with 64 workers, and [Trino 434](../docs/benchmark.md#an-always-on-trino-cluster), on the same store and the same 8 machines
of 8 cores; 8 days of 305 million quotes. Each query ran once on each engine. coldq's 52 answers equal DuckDB's, and Trino's were not checked.
Ten of Trino's runs timed out, and count as 60 s.

| Layout | Class | Queries | Median seconds: coldq | Trino | Trino's time over coldq's: geometric mean | Range |
|---|---|---|---|---|---|---|
| sorted | ASOF join | 5 | 2.2 | 53.6 | 23 | 14 to 33 |
| sorted | 3 equi-joins, 10 shuffles | 13 | 3.6 | 18.7 | 4.7 | 1.1 to 27 |
| sorted | scan | 8 | 13.1 | 14.5 | 1.1 | 0.6 to 2.1 |
| arrival | ASOF join | 5 | 6.0 | 60 | 8.5 | 2.3 to 15 |
| arrival | 3 equi-joins, 10 shuffles | 13 | 5.4 | 19.4 | 3.8 | 1.1 to 12 |
| arrival | scan | 8 | 22.3 | 18.8 | **0.9** | 0.6 to 1.2 |

The joins and shuffles meet the target of twice Trino's speed. **Six of the 16 scans lose by more than 1.5 s**, where the target allows only the launch time.
Both engines' scans [wait for the machines' network](trino-comparison.md#on-eight-machines).
