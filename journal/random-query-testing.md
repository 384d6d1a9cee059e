# Random queries against DuckDB

## Problem

The hand-written tests passed, but each covers what its author expected. A distributed plan depends on the query, the
files' statistics and the worker count together, and most of its rules run only in some of those combinations.

## Options

| Option | For | Against |
|---|---|---|
| Run the SQL front end in one process | No process starts | No scan, planner, exchange or worker |
| Run `coldq query` on a `zero-latency` cloud (chosen) | What a user runs | 0.33 CPU-seconds a case, 40% of it in the kernel |
| Let DuckDB read the same Parquet files | The existing reference | Its pruning has errors with NaN |
| Give DuckDB the rows in memory (chosen) | No reader takes part in the expected answer; `rowid` gives the ASOF tie rule | The writer must return rows in dataset order |
| Shrink by editing the sequence of random draws | Minimal cases | Hundreds of launches for each failure |
| Try the case's subqueries, shortest first, on one worker (chosen) | A few launches | Unrelated columns stay |

A query has one right answer by construction. The generator tracks a unique key for each relation and appends it to
every order that matters. Floats are multiples of 1/8, so their sums are exact and may be grouped; averages and
quotients are marked approximate and only reach the result.

## Making the cases count

The first version passed almost everything, for the wrong reasons.

| Measured | Change | After |
|---|---|---|
| 203 of 400 results were empty | Keep 8% of the empty ones | 6% empty |
| 2 of 284 plans computed a bounded window in cells | 45% of the queries are plain: columns as keys, common functions | 8 of 400 |
| 1 of 100 plans looked back into history | Restrict an ASOF join's left table to a day or a short period | 14 of 100 ASOF plans |
| Hardly any ASOF join had sampled cells | Times that statistics do not describe, with few keys | See the last run |
| `EXPLAIN` did not show a join in cells | A scan prints `cell_count` | Counted |

A query that DuckDB rejects is drawn again. In the first version that was 6 of 480.

## Bugs found

About 30,000 cases ran while the generator grew. Some runs had edited weights: float keys with NaN and both zeros,
non-UTC zones, correlated subqueries, quantiles at 8 and 13 workers, and 60,000-row tables.

| Symptom | Cause | Fix |
|---|---|---|
| `QUALIFY sum(x) OVER (..) >= c` lost rows | `inf + -inf` is a NaN with its sign bit set, which Arrow orders below every number | The window kernel and the merge of cells clear the sign |
| `(a, b) <> (c, d)` lost rows with NULLs | Tuples followed standard SQL. DuckDB compares them as structs, but not against a subquery | NULL equals NULL and is above every value |
| `[1, NULL] < [1, 2]` was true (found by reading on from the previous one) | DataFusion orders a nested NULL first | Nested values compare by an encoded key |
| `extract(dow FROM ts)` gave the next day in the last 500 ns of a day | DuckDB rounds a `TIMESTAMP_NS` for `dayofweek`, but not for `extract` | The same two rules |
| `SELECT 'all' AS k .. GROUP BY ROLLUP (k)` kept `'all'` in the total | A folded constant is no longer a reference to the key | Refused |
| `CUBE (ts, ts::TIMESTAMPTZ_NS)` gave both columns the same NULLs | A cast that changes nothing made two keys one | Refused |
| `date_sub('hour', ..)` of instants differed by one | DuckDB's calendar drops microseconds, so 23:59:59.9996 is 24 hours | The same rounding |
| A distinct count with `EXCLUDE GROUP` was NULL for a NULL key | The empty frame's NULL was replaced only for plain counts | 0 for both |
| A union of `TIMESTAMP_NS` and a zoned timestamp had another type | DuckDB's type depends on the order of the inputs | Refused |
| `24 hours` and `1 day` were two groups (known before) | Groups and set operations hashed the three fields | They use the length |
| `bit_or` over a sliding frame failed after launch | DataFusion's accumulator cannot retract | A reducer on the two-stack queue |
| A lateral join of 5,000 rows ran out of memory | Decorrelation joined each outer value of an inequality to every row, and applied the equalities later | The domain has all keys if it has one |
| That sort failed instead of spilling | DataFusion's sort fills the pool, and its merge then needs more | Our own sorted runs, merged from disk |
| `a.x = b.x` matched NULL with NULL, above a join on `IS NOT DISTINCT FROM` (one of about 4,100 later cases) | DataFusion added the equality to the keys of a join in which NULLs are equal | It stays in that join's filter |
| TPC-DS 61, 79 and 85 had other column names | Spelling of `substring` and `DECIMAL(15, 4)` | DuckDB's spelling |

The expectation was that cells, look-back and decoders would have the bugs. Apart from the NaN sign, no case found one
there: the wrong answers were where a DataFusion or standard SQL default differs from DuckDB. An earlier mismatch of a
nested correlated `count_if`, and one of a date comparison outside UTC, had no recorded query and did not recur in
2,500 cases weighted towards both, nor in 11 queries and about 50 expressions written for them.

## Differences that are DuckDB's

These have the status `optimizer_dependent`, which the runner assigns only after `PRAGMA disable_optimizer` confirms it.

- `abs(account) - 1 < 4` on a `UTINYINT` overflows for 0. DuckDB's optimizer moves the constant and avoids the
  subtraction. coldq reports the overflow, as DuckDB does without its optimizer.
- `extract(year FROM ts)` under an `ORDER BY` gave 58346 for 2026 in DuckDB, and 2026 without its optimizer.
- `extract(week FROM ts) >= 9` kept rows of January 1 in DuckDB (case 9390), and none without its optimizer.

## The 20,000 cases

`python -m differential random --case-count 20000 --jobs 8` at commit `ff56eb1`, `zero-latency`, two store nodes, on a
shared 32-core machine: about 15 minutes.

| Status | Cases | |
|---|---|---|
| `equal` | 19,839 | 37 of them ran at `c663e83`; see below |
| `refused` | 152 (0.76%) | `EXCLUDE` frames 84, grouping sets 38, ASOF tolerances across time units 15, others 15 |
| `optimizer_dependent` | 3 | Two unsigned overflows, and case 9390 |
| `different` | 4 | 352 (`date_sub`), 5560 (no-op cast key), 7790 and 18140 (distinct count with `EXCLUDE`) |
| `failed` | 2 | Explicit overflow errors, explained below |

The four differences are fixed in `c663e83`, where three replay as `equal` and 5560 is refused. A second run of all
20,000 cases at `4bd709a` gave 19,841 `equal`, 154 `refused` (0.77%), 3 `optimizer_dependent`, 2 `failed` and no `different`.

Cases 11539 and 18245 hold an unsigned subtraction that overflows. DuckDB does not evaluate it: in the first it is
divided by a constant NULL, and in the second it is a band's bound, presumably with no pair of rows to test. SQL allows
either outcome, and the error is explicit, but the command counted both as `failed` and so exited non-zero. Arithmetic with a
constant NULL is now not evaluated. An overflow of a narrow integer has the status `evaluation_order` if the case is
`equal` with wide types. The generator has changed since, so these case numbers may draw other queries.

DuckDB did not finish case 5763 in eight minutes, and ignored interrupts. That left 37 cases of its dataset unrun, and
the run without a summary: the counts are from its log. The generator now limits that shape of nested subquery.

Paths in the plans of the 400 cases from 5750, at `c663e83` with `--explain-interval 1`:

| Path | Plans | Path | Plans |
|---|---|---|---|
| ASOF in scanned cells | 31 | Equi-join in cells | 12 |
| ASOF in sampled cells | 1 | Band join; in cells | 39; 6 |
| ASOF that reduces the right input | 9 | Bounded; running window in cells | 7; 11 |
| Markouts | 32 | Bracketed quantiles | 2 |
| History look-back | 4 | Range; hash partitioning | 48; 179 |

`EXPLAIN` does not show decoders or hash key encodings, so those are not counted. The inputs were too small for spills
and split backups.

## Row order, and comparing a query with itself

That generator gave every order a tie breaker, so it could not test the row order. Only 4% of its cases had default
options, and none spilled.

| Option for the expected order | For | Against |
|---|---|---|
| DuckDB on one thread | No change | Its windows, joins and ASOF ties follow no order |
| Only compare coldq with itself | Covers the order of groups | Passes an answer that is wrong at every width |
| Explicit sort keys, in comments that only DuckDB's text expands | An independent answer | The generator must track each relation's order |

Both of the last two are used. A subquery numbers its rows in a column that only the reference has. The second run has
other files, other options and 2.5 MB for operators. New shapes: joins of top-k inputs, aggregates and windows by key and
time below joins, correlation by a float mean, a repeated name in `ORDER BY`, and quantiles and distinct counts of all types.

Runs of `python -m differential random` under `zero-latency`, on a loaded 32-core machine:

| Commit | First case | Cases | Edited weights | `equal` | `refused` | `out_of_memory` | Others |
|---|---|---|---|---|---|---|---|
| Uncommitted builds | 100,000; 101,000 | 1,600 | | 1,588 | 12 | | Three refusals revealed a wrong `rowid` |
| The same | 110,000 | 300 | 100,000 rows, every case twice | 273 | 3 | 23 | 1 `inconsistent`: spilled `EXCEPT ALL` |
| The same | 120,000 | 800 | Joins of small inputs | 785 | 14 | | 1 `failed`: an explicit error for a cast of NaN |
| `a49c551` | 130,000 | 1,000 | | 992 | 8 | | |
| `a4d0f97` | 500,000 | 19,950 | | 19,804 | 129 | 3 | 14, see below |
| `29305f4` | 600,000 | 3,000 | | 2,973 | 26 | 1 | |
| `29305f4` | 700,000 | 1,000 | Joins of small inputs | 991 | 8 | 1 | |
| `29305f4` | 800,000 | 400 | Quantiles of 30,000 rows or more | 394 | 1 | 4 | 1 `optimizer_dependent` |

The run from 500,000 had 20,000 cases, of which 19,950 finished in 18 minutes with 12 jobs. The process of one dataset was
stopped after 10 CPU-minutes with no coldq query running, presumably in DuckDB. Its 50 cases are not counted.

| Status at `a4d0f97` | Cases | Cause | Replayed at `29305f4` |
|---|---|---|---|
| `different` | 500165, 507359, 513187, 517702 | coldq: a quantile of a constant decimal lost its scale | `equal` |
| `different` | 501623, 512805, 517550 | Generator: a repeated name hid the reference's tie breaker | `equal` |
| `different` | 512871 | Generator: equal rows under a `LIMIT` had no tie breaker | `equal` |
| `different` | 507634 | Rounding: a covariance of 1e-11 against -1e-11, with an absolute tolerance of 1e-11 | `different` |
| `failed` | 508652, 517952 | An explicit error for a cast of NaN or infinity in an `OR`, which DuckDB does not evaluate | `evaluation_order`, which now covers casts |
| `optimizer_dependent`, `evaluation_order` | 503381, 511134; 518535 | Unsigned overflows | |

Of 750 explained plans from 600,000, 253 have a stage sized at run time and 14 prune by a join's input. Only one chooses
a join strategy at run time, and none brackets quantiles; 41 of 100 from 800,000 do. The default tables rarely exceed
2.5 MB: the spilling fault needed the larger ones. [Reading the source](wrong-answer-search.md) found 12 of the 15 faults.

## TPC-DS

`python -m differential tpcds` at `ff56eb1`: all 99 queries equal DuckDB's answers, with their column names and order,
at 1 and at 16 workers.

## 20,000 cases on one build

`python -m differential random --first-case 9100000 --case-count 20000 --jobs 26`, with the engine of f2040c2 and the generator
of dbb55ee, took under 6 minutes on 32 cores. No answer differed: 19,842 were equal, 151 refused, 3 equal to DuckDB's only
without its optimizer, and 4 ended with an explicit memory error. None of the explained plans chose a join strategy at run
time, so this run says little about that path.

## Nested values, infinite times and changes of offset

The tables now have a list and a struct, a quarter of them lie around a change of the zone's offset, and about a quarter have infinite
times. The first runs found two bugs of infinite times: [beside a NULL operand](bugs/infinite-time-with-null.md), and as the order of `first` and `last`.

`--first-case 8100000 --case-count 20000` on f9f1820 then gave no different answer, and no worker was killed: 19,944 were equal, 50 refused,
3 equal to DuckDB's only without its optimizer, and 1 out of memory. Two failed with the documented error for subtracting an infinite `DATE`,
where DuckDB subtracts its encoding. Those now count as refused.

`--first-case 9200000 --case-count 20000` on 016e5ec gave no different answer, and no worker was killed: 19,945 were equal, 41 refused, 7 out of memory, and
5 depended on the optimizer or the order of evaluation. Two failed explicitly, as they do on b9795bb: `tests/known_issues/test_random_query_issues.py`.

## Cases and statuses, at 0fd4ad3

A case's number seeds everything below. Fifty consecutive cases share their tables.

| Drawn | From |
|---|---|
| Tables | Three, of 0 to 20,000 rows: integers of several widths, decimals, floats with NaN, short and long strings, timestamps down to nanoseconds, also infinite or around a change of the zone's offset; lists and structs; skewed keys, ties, NULLs |
| Files | Sorted, nearly sorted, in arrival order or unsorted; Hive or flat; written by pyarrow, Polars or DuckDB; any encoding; tiny row groups and pages; with or without statistics and page index; empty files; a column added later |
| Query | Equi, band, outer, semi, anti, lateral and ASOF joins, also of small, sorted or aggregated inputs; aggregates; grouping sets; windows; subqueries, also correlated by float aggregates; `WITH`; set operations; sorts and limits; repeated names; `rowid`; scalar expressions |
| Options | The defaults, in 22% of the cases; otherwise 1 to 27 workers with the plans of large tables, and 1 to 3 exchange levels. The time zone |

Every query has one right answer. A unique key or the [row order](../docs/sql.md) breaks each tie, and a float that depends on the
order of operations is never grouped or tested for equality. DuckDB reads the rows from memory, not from the files. It
gets the row order as explicit sort keys, from comments of the form `/* reference: SQL */`.

About a quarter of the queries run a second time: with other options, on other files with the same rows in the same
order, and on workers whose operators have 2.5 MB. In 8% of all cases the answer may depend on the order of groups, which
DuckDB cannot know, so only the two runs are compared.

| Status | Meaning |
|---|---|
| `equal` | The same rows, in the same order where SQL fixes it |
| `refused` | An error before launch, or for subtracting an infinite `DATE`. A run passes with up to 2% |
| `optimizer_dependent` | DuckDB gives coldq's answer, or also fails, once its optimizer is off. Up to 0.5% |
| `evaluation_order` | An 8-bit or unsigned integer overflows, or a cast fails, in a row for which DuckDB does not evaluate it. Both agree with `BIGINT` or `TRY_CAST`. Up to 0.5% |
| `out_of_memory` | The first run passed, and the second reported `Resources exhausted`. Up to 0.2%. A worker that is killed for memory or disk fails the run |
| `failed`, `different`, `inconsistent` | An error after launch or a panic; another answer than DuckDB's; another answer in the second run. Each fails the run |

For a case that is not `equal`, the command prints the shortest subquery with the same status, on one worker if
possible. At the end it prints how many of the explained plans used each specialized path, such as cells or markouts.

## Second runs, at 1bd77706

About a quarter of the cases run a second time, on other files and with 2.5 MB of operator memory.
