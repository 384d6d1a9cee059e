# Scalar kernels

## Problem

Most queries evaluate a few expressions for every row. Of 27 one-expression queries over 29 million quotes, seven took
more than twice DuckDB's CPU time, although the scan below them was on a par. Profiles showed four causes: 128-bit
division, a `String` or a downcast for each row, DataFusion's `CASE`, which copies the remaining rows before each branch,
and Arrow's `unary_opt`, which builds a bitmap even if nothing fails.

## Changes

Worker CPU seconds with the scan, at 1 worker, on arrival-order files. Each figure is one run on a shared and loaded
machine, and the second column includes the scan's own changes: without an expression it went from 0.79 to 0.64.

| Expression | Before | After | DuckDB |
|---|---|---|---|
| `round` of a decimal | 1.60 | 0.85 | 0.77 |
| Decimal to integer | 2.25 | 0.87 | 1.02 |
| `CASE` of numbers; of text | 1.83; 1.17 | 0.34; 0.37 | 0.83; 0.75 |
| `greatest` | 2.22 | 1.18 | 0.89 |
| Integer division | 1.86 | 0.96 | 5.46 |
| `lower` | 4.80 | 1.01 | 1.64 |
| Concatenation | 5.03 | 0.50 | 0.93 |
| Regular expression | 1.68 | 0.65 | 3.09 |
| `strftime` | 5.55 | 0.59 | 6.51 |
| The query `quote_quality` | 2.42 | 1.79 to 1.90 | 3.89 |

- **Division by a constant** is a multiplication and a shift (`divisor.rs`). Decimals use it whenever a whole batch fits
  64 bits, whatever their declared precision. One branch-free pass computes the results and a flag; only if the flag is
  false does the exact 128-bit code run.
- **Distinct rows.** Workers see plain views, not dictionaries, but equal short strings and the rows of one dictionary
  entry have equal views. A costly kernel groups its batch by those 16 bytes, and gives up at half as many groups as rows.
  That serves every string function, `LIKE`, casts from and to text, and calendar arithmetic, without a second code path
  in any of them. `strftime` groups by the finest field that its format shows.
- **`CASE`** computes cheap branches for all rows and merges them. A branch may then fail for a row that never reaches it,
  so after any error DataFusion's version decides, and keeps the expression from then on.

## What did not work

- The first table of distinct rows let a key replace any other in its slot. A unit test with NULL and 0.0 showed two
  frequent keys evicting each other until the grouping gave up. It now probes linearly.
- The first `CASE` required an `ELSE`, since the binder always writes one. DataFusion drops `ELSE NULL`, so `keep_if` and
  every `CASE` without an `ELSE` missed the fast path.
- A fused multiply-add for every rounded double is a library call on baseline x86-64. It now runs only for ties.
- `pow(x, 2)` as `x * x` is correctly rounded, but glibc's `pow`, and so DuckDB's, is not: about 23 of 20,000 results
  differ in the last bit. It was kept.

## Not built: decimals in 64 bits between kernels

In the profile of `quote_quality` afterwards, gathering 128-bit values from dictionaries is 5.7% of the CPU time, their
arithmetic and rescaling 4.3%, and their comparisons 3.1%; the other comparisons are 4.9%. Halving the width would save
about 6% of the query, for a second decimal type in the scan, the exchange, and every operator and aggregate.

## Slow paths found by timing analyst queries

Some 220 analyst queries were timed against DuckDB on 5.7 million trades and 15 million quotes, at 4 workers, one run each
on a shared machine. The worst ratios were not in common kernels.

| Query | Cause | CPU seconds before | After | DuckDB |
|---|---|---|---|---|
| `[p[i] - p[i - 4] FOR i IN ..]` | The captured list was copied for each element. It is now a list view if the body only indexes it | 45.5 | 1.18 | 0.72 |
| `mode(v ORDER BY v)`, `max(x, 3)` in grouping sets | A dynamic comparison of byte strings. Sorts now compare 16-byte prefixes | 20.0 | 7.53 | 0.57 |
| `max(x, 3)`, `arg_max(x, y, 3)` | All values were exchanged and sorted. Partial states keep the first n | 3.92 | 1.03 | 0.22 |
| `list(DISTINCT x ORDER BY x)` | Likewise, without the repetitions | 3.61 | 1.66 | 0.36 |
| `PIVOT` on a date | A date was formatted for each row | 2.88 | 0.51 | 0.38 |
| `date + to_days(..)`, `make_date` | Calendar arithmetic for each row | 2.05 | 0.46 | 0.03 |

`mode`, `histogram`, `entropy` and `max(x, n)` still gather every value of a task before they shrink anything.
