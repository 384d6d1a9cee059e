# Searching the source for wrong answers

## Problem

At `ee8a928`, 20,000 random queries agreed with DuckDB, and reading the source then found 20 classes of wrong answers.
Their fixes, the row order, run-time decisions and table writes were all new code, which needed the same search.

## Method

The changes since `ee8a928` were read for assumptions that a caller could break. Each suspicion became a query or a
script, run through `coldq` under `zero-latency`. About 170 model-written queries ran with default options and with 3 and
18 workers, and 45 scripts with default options. DuckDB 2.0.1 was the reference, or the first run where only coldq defines
the answer. Each fix was read and run again in the same way.

## Findings

"Random" means that the [random queries](random-query-testing.md) led to it. The others came from reading.

| Symptom | Cause | Fixed in |
|---|---|---|
| A temporary backup of a table held the rows that replaced it; a variable changed after an `INSERT` | Each statement evaluated the definition again | `94ac17b` |
| `DROP TABLE` of a temporary table dropped the shared one of that name | The text's own definitions were not searched | `94ac17b` |
| `INSERT .. VALUES` stored `'007'` as `7`, and rounded 2^53 + 1 | Rows got a common type before the column's | `94ac17b`; in parentheses, `a4d0f97` |
| CSV columns with `nan`, times or regional dates compared as text | Type inference lacked those forms | `94ac17b` |
| A table or variable used a macro or variable defined after it | A text's definitions were bound together | `a4d0f97` |
| After `table optimize`, compacting a day's originals doubled its rows; another URL dropped the only copy | A copy outlives its originals | `48d0856`, by refusing both |
| An ASOF left join of a window's output had 20,697 of 30,000 rows | Only the last fragment of the rows with NULL keys was kept | `278d4e0` |
| Running sums over an inner `LIMIT` came out shuffled | Its tie breakers were dropped as unobservable | `278d4e0` |
| `list` over a `CUBE` changed with the width | A NULL key tied with the subtotal | `278d4e0` |
| `unnest` of a recursive table was ordered by element first | The table had no order keys | `278d4e0` |
| A joined subquery's `rowid` or `filename` was the other input's (random) | Outer scopes were searched before the table's virtual columns | `a24140b` |
| `EXCEPT ALL` and correlated windows miscounted once their sort spilled (random) | The partition keys that the binder adds kept the sign of zero | `3d84897` |
| `random()` in a correlated subquery had one value for all rows | It was computed below the join with the outer values | `383037d` |
| After that fix, a sampled `WITH` table was drawn again for each outer row | Any random subplan counted as correlated | `57ce447` |
| `median(1.25)` was 125 (random) | Constant folding removed the call by which a later rewrite recognized a decimal | `57ce447` |

Most are at the boundary of two features that are each right alone: a plan that became several fragments, a definition
that became followed by writes, a rewrite that matches the output of another.

## Not fixed

| Symptom | Cause, and a possible fix |
|---|---|
| With a shared and a temporary table `a`, `FROM main.a` reads the shared one, and `DROP TABLE memory.main.a` drops the temporary one. DuckDB does the reverse | The session and the binder resolved qualified names separately. Fixed after this search, with a test |
| In `WHERE`, `GROUP BY` and `QUALIFY`, an alias named `rowid` hides the virtual column. In DuckDB the column wins | Kept, so that queries written before the column existed keep their meaning |
| A quoted CSV field is trimmed, and a row of only empty fields is skipped | Kept, for files that spreadsheets save |

Explicit errors that were seen and left: `generate_series` ending within 64 of the largest `BIGINT` overflows, and with
2.5 MB for operators, a top-k above a window fails if the window's sort has nearly filled the pool.

## Suspicions that were wrong

- Pruning by a join's small input: 30 queries through aggregates, windows, unions, samples, `NOT IN` and shared tables.
- Limits and offsets pushed into scans, dropped tie breakers of windows, and band joins with inverted intervals.
- A catalog and a result written by `ee8a928` gave the same values before and after a commit in format 2.
- Types, partition values and row order survived `CREATE TABLE AS`, `INSERT`, `COPY` and `table optimize`.

The scheduler and the splitting of lagging tasks were read without a finding. No query here was long enough to be split,
and no fault was injected.

## Second search: `3a963b2` to `0c74dba`

The method was the same, on the new cell plans, aggregates, kernels, relays, indexing, lake tables and version retention.

| Input | Size |
|---|---|
| Model-written queries, each for one suspicion | 180 |
| Generated chains of 2 to 4 windows, joins, aggregates and unions, to test declared partitionings | 1,200, none with another answer than DuckDB's |
| Tables | 120,000 and 24,000 rows: sorted, in arrival order, and with NULL keys. Also as Delta Lake tables with deleted rows and permuted column names |
| Options, not all for each query | 1 to 70 workers with the plans of large tables; 2 and 3 exchange levels; 8.5 MB for operators |

| Symptom | Cause | Fixed in |
|---|---|---|
| `gc --version-retention` deleted a file of the latest version | A pattern added a dropped table's written files, and only URL prefixes were checked | `e78a77a` |
| An Iceberg table had the rows of an old snapshot | `version-hint.text` was trusted, and pyiceberg does not update it | `4e0e3d0` |
| `COPY` into a Delta Lake table succeeded, with rows that no snapshot has | Only reads searched for an enclosing log | `e78a77a` |
| An ASOF condition with `signbit(q.price)` matched another row | The right values were grouped, which merges `-0.0` and `0.0` | `ffd584b` |
| A window by a concatenation with a joined column failed after launch | A known prefix gave the key bounds, so it became a cell key | `b64cb96` |
| `fill` of exact numbers differed from DuckDB by one unit, and by hundreds above 2^53 | Both compute in floating point | Partly, in `ffd584b`. The rest is [documented](../docs/sql.md#differences-from-duckdb) |

The search missed a wrong answer in code that it had read, which `31d6cbd` fixes: a task with one bucket of a distinct
count collapsed the runs of a quantile when it spilled. Queries here combined both functions, but had little memory only on one
worker. Width and memory must vary together.

Left as they are:

- An ASOF join that looks back for rare keys took 135 s on a table with row groups of 3 rows. Its answer was right, and it
  was not profiled.
- CSV columns such as `1 000`, `1.234.567` (without a decimal comma in the file), `5 Jan 2026 9:30` and `05-Jan-26` stay text.
- A Delta Lake directory that `ee8a928` indexed counts its deleted rows until `table refresh`. The changelog has that step.

These suspicions were wrong:

- Deleted rows under `count(*)`, extremes, top-k, `OFFSET`, look-back and cells, also with manifests that workers built.
  Iceberg was run only for schema evolution, partition values, branches and rollbacks, without delete files.
- A second scan for window totals with `random()` or a sample; NULL keys and unions in kept cells; spilling self-joins.
- A cloud directory, a catalog and a result that `ee8a928` wrote gave the same values, also after `gc` and a refresh.

Among the changed tests, one bound became looser: the scan pacing test's optimum now assumes at least 13 requests, since
fewer would exceed 32 MiB each. The two tests of injected decision bugs have a new workload, and still require a wrong
answer. No fault was injected in this search, and the store, the supervisor and the cost limit were not read.
