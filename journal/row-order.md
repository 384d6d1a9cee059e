# One order of rows at any width

Ticks have many equal timestamps. At `ee8a928`, `first(price)` by symbol differed from DuckDB in 500 of 500 groups at the
default width, `OFFSET` returned other rows with 17 workers, and one symbol's effective spread changed by 8% when the query
was filtered to that symbol, because another plan broke the ASOF join's ties differently.

## Keys as columns

| Option | Verdict |
|---|---|
| Operators and exchanges preserve a physical order | Not built. Every exchange would merge by producer, joins could not swap or spill, and all queries would pay |
| Ties by task index and arrival | Not built. Cells, split backups and run-time widths all change it |
| The binder carries the order's keys as hidden columns | Chosen. Column pruning removes them unless something reads them, and no operator has to keep an order |

A table's key is the row's position, which the scan generates. A join appends the right input's keys to the left's. A union's
first key is the input's index, and inputs share further keys of equal type. Groups are ordered by their keys and then their
grouping set, which costs no aggregate.

Three things needed more than pruning:

- DataFusion's window and ASOF nodes have no field for tie breakers, and as further order keys they would split the peers of
  `rank` and of `RANGE` frames. A marker call carries them through the logical rules. They end up only in the window's sort.
- Pruning keeps every unnested column, so a pass removes the element indices that nothing reads.
- A bare `LIMIT` became a top-k of the whole table. On a scan it is turned back into the scan's limit, and `OFFSET` into a
  filter on the position. Above a hash join, the top-k stops the scan of the left table once it has enough rows. If the left
  table is the small one, as in `FROM symbols JOIN quotes LIMIT 10`, the large one is read whole.

An ASOF join compares one integer, the prefix of the first tie breaker, and calls a comparator only if that is equal too. A
`row_number` over the right input would have needed no new code, but an exchange of all its rows.

## What it costs

Worker CPU seconds of `coldq query --workers 4 --stats` under `zero-latency`, on one day of 20 million quotes in row groups of
65,536. Each range is three alternating runs, on 32 cores at a load of 120 to 240. The second build also has other changes of
that day, among them to the scan.

| Query | Sorted: `ee8a928` | With the order | Arrival: `ee8a928` | With the order |
|---|---|---|---|---|
| `first`, `last` by symbol | 0.69 to 0.73 | 0.37 to 0.67 | 1.6 to 2.0 | 1.6 to 1.7 |
| Two `arg_max`, one with many ties | 0.79 to 0.83 | 0.94 to 0.99 | 1.5 to 2.1 | 1.9 to 2.5 |
| `lag` by symbol and time | 1.2 to 1.5 | 1.6 to 2.0 | 3.1 to 3.7 | 3.4 to 4.0 |
| ASOF join | 1.0 to 1.3 | 1.0 to 1.2 | 2.7 to 2.8 | 2.6 to 2.9 |
| Sort of the trades by price | 0.48 to 0.55 | 0.51 to 0.91 | 0.60 to 0.74 | 0.59 to 0.69 |
| `LIMIT 10` of a join | 0.24 to 0.36 | 0.25 to 0.39 | 0.38 to 0.53 | 0.26 to 0.56 |

## Orderings that joins declared

DataFusion declares a hash join of two sorted inputs sorted by the probe's keys and then the build's. That is false if probe
rows tie, and our join also loses the probe's order when it spills. A streaming aggregate above it returned 318,460 rows for 1,600
groups. `replace_children`, through which every distributed join is built, now hides its inputs' orderings. The planner's tests
check each declared ordering on the emitted rows, and the hash partitioning of each result. Cell partitioning is checked only
through the results that depend on it.

## Recursive tables

Rows were numbered as they arrived, so `list` over a recursive table changed with the width of its first term.

| Option | Verdict |
|---|---|
| Sort each iteration by all columns | Not built. `VALUES (3), (1)` would come out in another order than in DuckDB |
| Each row carries its encoded order keys, which the operator sorts by and replaces by an index | Built and dropped. The plan was right only with that operator: under DataFusion's, which the tests use as a reference, keys nested in each iteration and passed 2 GB |
| Sort both terms, and number the previous iteration's rows as they are read | Chosen. No operator changes. A term that only filters and projects needs neither step |

## Mistakes

- Dropping the tie breakers of a sort whose keys cover all columns is right only for the statement's result. Under an inner
  `LIMIT`, a later join or running sum tells equal rows apart.
- Leaving a recursive table without keys let the keys of a later `unnest` lead the order.
- Resolving `rowid` only after the stored columns of all enclosing scopes bound it to a sibling subquery's column.

## Left

- `row_number() OVER (ORDER BY v)` followed by `ORDER BY` that number carries the position, although the number is unique. That
  raises the estimated exchange of `bid_value_distribution` from 42 to 57 GB. The binder would have to track unique columns.
- A window directly above a scan could rely on its stable sort instead of storing the position, if the merge of spilled runs
  were stable too.
