# Windows and band joins in cells

Figures are CPU seconds for one generated day (20 million quotes), with 8 workers under `zero-latency`, on a shared
machine at a load of 200 to 1,000. They are single runs unless several are given.

## Windows

Hash partitioning by symbol moves every row and gives a 10% symbol's task 200 times its share at 2,000 workers.
DataFusion also evaluates frames row by row.

| Option for a partition that spans cells | Verdict |
|---|---|
| Read a margin before each cell | Right for `RANGE` only: no statistic says how far back 100 rows of an illiquid symbol reach |
| Pass state from cell to cell | Serial |
| Compute each cell alone, then recompute the rows near its edges | Chosen for bounded frames: one pass, and any function |
| Aggregate each cell first, and add the earlier cells' totals | Chosen for running frames: two passes, of which the first reads few columns |

Rows that tie in the window's order must keep one order in both stages, or a row would be the `lag` of two others. So the
boundary rows carry their number in the cell.

| Change, on `lead(ts)` by symbol | Before | After |
|---|---|---|
| Arrival order: cells instead of an exchange | 10.2, 10.8 s; 184 MB exchanged | 9.8 s; 2 MB |
| Sorted files: sort each batch in the cache, instead of concatenating and gathering all rows | 5.3, 5.6 s | 4.1, 4.3 s |
| Slowest of 32 cells with a 10% symbol: divide a large partition into overlapping parts of 16,000 rows, which stay in the cache. Uniform data, with 9% fewer rows, takes 134 to 145 ms | 212 to 228 ms | 160 to 174 ms |

The exchange cost little CPU here because the store was local and unthrottled; its cost is the link. In arrival order 30% of
the profile is the sort's gather, which misses the cache. The final version takes 3.2 s (sorted) and 6.6 s, and DuckDB 6.6 s and 8.9 s,
so arrival order misses the target of half its time. A `RANGE` frame takes 3.4 s against 73 s, and a running sum 2.8 s against 33 s.

A sliding `stddev` has no kernel, and takes 4.6 s for 3 million rows against DuckDB's 1.2 s. A kernel would repeat the
aggregate's merge rule. Doubling steps through the grouped accumulator would not, but were estimated to gain only twofold.

## Band joins

A hash join with a filter is quadratic in each key: DuckDB took 446 s for a band of 100 ms. Any two opposite inequalities
say that two intervals overlap. The operator sorts the smaller side by lower bound, with the running maximum of the upper
bounds, so two searches from the key's previous position give the candidates: 1.1 s on sorted files, 1.9 s in arrival order.

An index of the "point" side alone was rejected, because that is usually the quotes. Analysts also write
`abs(a.ts - b.ts) < c`. It yields two slightly wider bounds, and the original condition is still evaluated, so rounding in
`epoch` or `date_diff` cannot change the result.

With a 10% symbol the slowest of 32 cells took 58 to 77 ms, against 44 to 47 ms on uniform data. Cells balance input rows,
and the hot symbol has more matches for each row.

## CPU time at ee8a928

CPU seconds for one day of `coldq generate --days 3 --quotes-per-day 38000000`, unless a row says otherwise. coldq:
`usage.cpu_seconds` of `coldq query --workers 8 --stats FILE` under `zero-latency`, which includes fetching from the
store. DuckDB 2.0.1: the process's CPU time on local files with 4 threads. These are single runs on a machine (32 cores of
an AMD EPYC) that was overloaded by other work, which inflates both.

| Query | Sorted: coldq | DuckDB | Arrival order: coldq | DuckDB |
|---|---|---|---|---|
| Each quote with its last trade | 1.7 | 12.6 | 4.3 | 23.8 |
| Band of 100 ms | 1.5 | over 45 | 3.2 | over 45 |
| Running sum | 2.5 | over 45 | 4.6 | over 45 |
| Count and mean over one minute | 4.2 | over 45 | 5.6 | over 45 |
| Last quote of each symbol, by `QUALIFY` | 0.9 | 9.7 | 1.6 | 13.1 |
| `stddev` over 100 trades, three days | 1.2 | 2.6 | 1.8 | 3.4 |
| `median` over 100 trades | 3.5 | 1.3 | 3.0 | 2.3 |

`effective_spread` exchanges 0.15% of its scanned bytes on sorted files, and 0.4% in arrival order.
