# Three comparisons on one idle machine

## Problem

Work at real size can slow small queries unnoticed, and DuckDB's ASOF joins do not fit a machine at real size. Each comparison below had its own virtual machine with 32 AMD EPYC cores,
`standard`, seed 9 and the store on tmpfs. Several `python -m benchmarks run --runs 1 --nodes 2` ran at once, each with half of the queries on one layout. No answer differed from DuckDB's.

## `2b3125b` against `ee8a928`

Three alternating rounds of the 64 open queries on the pyarrow layouts, with a timeout of 15 s. Eight clouds shared the cores, which were half busy, so single times are noisy.
Ratios are geometric means of new over old, on the queries that both answered.

| `--real-size` | Layout | Timeouts of 192, old and new | Time | CPU | Dollars | Time of look-ups | Of scans | Of shuffles |
|---|---|---|---|---|---|---|---|---|
| 0.002 | sorted | 6, 0 | 0.88 | 1.00 | 0.91 | 0.98 | 1.05 | 1.12 |
| 0.002 | arrival | 7, 0 | 0.85 | 0.78 | 0.53 | 1.03 | 1.15 | 0.88 |
| 0.015 | sorted | 9, 0 | 0.84 | 0.88 | 0.82 | 0.97 | 0.90 | 0.98 |
| 0.015 | arrival | 8, 0 | 0.80 | 0.71 | 0.44 | 0.96 | 1.14 | 0.90 |

The clearest regressions were `bid_value_distribution`, from 8.3 to 15.5 CPU seconds, and narrower plans in arrival order: `correlated_pairs` went from 9 workers to 4, and `spread_by_symbol` from 36 to 18.

## `6d95d84` against `ee8a928` and peers

`--real-size 0.0167`, with each of four clouds confined to 8 cores: the data per core of a real-size run on 480 cores. Three rounds were planned, but the time ran out after **one**.

| | `sorted-pyarrow` | `arrival-pyarrow` |
|---|---|---|
| Failures of 64, old (15 s) and new | 1, 0 | 1, 0 |
| p50 and p95 seconds, old | 1.47, 4.46 | 2.30, 8.41 |
| The same, new | 1.52, 2.70 | 1.71, 3.89 |
| Time, new over old | 0.92 | 0.80 |
| The same for look-ups, scans, joins, shuffles, studies | 1.08, 0.89, 1.01, 0.95, 0.86 | 1.11, 1.07, 1.05, 0.79, 0.66 |
| The same for queries that took over 4 s | 0.40 (4 queries) | 0.34 (9 queries) |
| Total dollars, old and new | 0.181, 0.114 | 0.599, 0.152 |
| Billed over CPU time, old and new | 5.5, 4.7 | 9.2, 4.6 |

Selecting slow queries by the same single run favors the new build. `bid_value_distribution` is back at 8.2 CPU seconds. The two narrow plans remain: 1.59 to 2.89 s, and 2.42 to 2.98 s.
`trades_at_quote_updates` takes 40 to 50% more CPU time than at `ee8a928` on both layouts.

The peers read local copies from the page cache, once each. For CPU time they had four threads and 30 s, and for elapsed time the same 8 cores and 10 s. A query that a peer
failed, lacked or did not finish is left out. Elapsed times cover the held-out queries and the start of a shuffled list of the others. The ratios are coldq's time over the peer's, with the query count.

| Peer | CPU, sorted | CPU, arrival | Elapsed, sorted | Elapsed, arrival |
|---|---|---|---|---|
| DuckDB | 0.40 (78) | 0.51 (76) | 1.37 (30) | 1.10 (24) |
| ClickHouse | 0.40 (60) | 0.53 (59) | 1.31 (20) | 1.42 (13) |
| Polars | 0.54 (20) | 0.83 (20) | 1.67 (3) | 1.78 (2) |
| The best of each query | 0.53 (79) | 0.63 (78) | 1.71 (30) | 1.43 (24) |
| The same, ASOF joins other than look-ups | 0.16 (13) | 0.24 (12) | 0.62 (5) | 0.55 (4) |
| The same, scans | 0.81 (8) | 1.06 (8) | 1.86 (2) | 2.38 (2) |

This was the held-out queries' first run on coldq, and all 30 answered. Nothing was tuned afterwards. Over the 13 that took DuckDB more than 2 CPU seconds, coldq took 0.33 of its time on each layout.
The worst is `h08`, a band join with one event per symbol, at 2.1 on both; sorted `h14` is at 1.6. The open queries above 2 s are at 0.36 and 0.46, so tuning on them shows no advantage.

## `7abc835` against the baseline `0ea94ec`

The first 32 queries with `--cores 4` on the generator's layouts, with four clouds on 8 cores each and a timeout of 12 s. My limit of 130 s for a round was too short for this machine and discarded
9 of the 24 reports, so a query has one to three runs.

| Layout | Runs, old and new | Time, new over old | CPU | Dollars | Time of look-ups, scans, joins, shuffles |
|---|---|---|---|---|---|
| sorted | 64, 80 | 0.67 | 0.61 | 0.70 | 1.16, 0.75, 0.66, 0.45 |
| arrival | 32, 64 | 0.61 | 0.59 | 0.70 | 0.86, 0.70, 0.65, 0.40 |

In the last round the virtual CPUs waited 174 and 63 s for their host, and **each build failed one run** in arrival order: the baseline timed out on `distinct_messages`,
and `7abc835` on `markouts`, where the store did not answer. Its other run took 1.55 s. I did not confirm that the host was the cause.
