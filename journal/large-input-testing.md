# Comparing large inputs with DuckDB

The random queries use tables of at most 20,000 rows. Many fast paths switch strategy only beyond that: a table of
groups is emitted early, a key gains NULL bits, a window sort divides a key, a scan skips rows by a threshold.

## What was run

One-off generators, on a shared machine. They are not in the repository.

| Input | Queries | Result |
|---|---|---|
| 400,000 to 700,000 rows whose NULLs, NaNs and extremes of 32, 64 and 128 bits first appear late; 1 to 64 workers of 256 or 1,769 MB; some with crashes, pauses and duplicates | Over 4,000 random aggregates, joins, windows, top-k and ASOF joins | One wrong answer, below |
| The tables of `differential`, with up to 250,000 rows | 1,000 cases | 993 equal, 6 refused, 1 timeout |
| 3.5 million rows on 256 MB workers | 22 written queries | Four failed for memory; two of them are fixed below |
| Small tables with many NULL keys | 1,431 joins that mix `=` and `IS NOT DISTINCT FROM` | All equal |
| Column chunks with overwritten bytes | 243 files | Rows, or an error that names the file; no crash |

## Fixed

- `round(x, -1)` gave 0 for NaN and the infinities.
- `ORDER BY .. LIMIT 10 OFFSET 3000000` was killed at the memory limit, although the same sort without a limit spills.
  A top-k now sorts on disk when its rows do not fit. With twice the candidates' bytes reserved, a 256 MB worker peaked
  at 221 MB; with three times, at 162 MB.

## Open

- The timeout: in `a = b AND c IS NOT DISTINCT FROM d`, only `a` and `b` are hash keys, so the join is quadratic in the
  rows of one value of `a`. Making both pairs keys would give up cells and key filters, which need `NULL` to match nothing.
- The values that `list` or a quantile collects for one group must fit a worker's memory. A list of a million strings
  gets a 256 MB worker killed, instead of an error that names the cause.
- In 2 of 10,000 ordinary cases coldq fails on a `CAST` of NaN or infinity that DuckDB never evaluates.
