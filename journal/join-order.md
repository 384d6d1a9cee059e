# Ordering inner joins

## Problem

DataFusion joins tables in the order in which they are written, and only avoids cross joins. The distributed planner
chooses build sides and broadcasts, but cannot repair an order that joins two large tables on a small key.

## Options

1. **Statistics from the pruned scans.** They are the best estimates, but exist only after the manifests are read, which is
   after the order is fixed. Not built: it would plan each scan twice.
2. **Foreign keys only**: every join keeps the larger side's rows. Rejected on paper. In TPC-H Q5 at scale factor 1 it
   estimates `customer` joined with `supplier` on the nation key at 150,000 rows; the real count is about 60 million.
3. **Greedy, with key classes** (chosen). Keys that are equated form a class, whose domain is that of its smallest
   table: 25 for the nation key. The pair with the smallest estimated result is joined first. A semi join with a small
   right side moves down to the one table that it filters.

## Result

TPC-DS at scale factor 1 in one process on one thread (`examples/run_local.rs`, tables in memory, a shared and loaded
machine, one run): 98 queries took 36 s, and DuckDB 22 s. That harness does not choose build sides for outer and semi
joins, which the distributed planner does. Q4 (6.6 s) and Q11 (3.0 s) were the slowest. I did not time the written order
on TPC-DS, so the gain of the rule by itself is unknown.

Q14 passed a 15 s limit in that run. Its `INTERSECT` was a semi join of two inputs full of duplicates; both are now made
distinct first.

## One estimator

The logical rule had its own estimator with fixed selectivities: a filter on the date kept 5 or 20% of a table, whatever the files said.

| Option | Result |
|---|---|
| Lower each join input to a physical plan, only to estimate it | Not built. It plans each scan once for each level of nesting, with all its columns, and a reference to a WITH table cannot be lowered alone |
| Order the physical joins, before projections are pushed into them (chosen) | The same greedy rule, on `CardinalityEstimator`. Key reduction moved with it |

No benchmark query's snapshot changed, and the TPC-H answers are equal. Their times were not compared. Two things needed care.
DataFusion computes a join's key expressions in a projection below it, which would hide the joins below that. And rebuilding an
unchanged join with `coldq_fragment::replace_children` relabels an ordered input, which hid a scan from the pruning by join keys.

## The build side

`size >= 300` is estimated as if sizes were uniform, so it keeps nearly all trades, and the unfiltered side was built for having one
column less. The side whose low estimate is smaller is now preferred if the expected sizes are within a factor of 4: from 7.3 to 2.8
CPU seconds for such a left join of 14.7 million trades (single runs). The geometric mean of the low and the expected estimate was
rejected on paper: it would build all quotes with `ask > bid` instead of the trades. Choosing at run time, by reading both sides
in turn, was not built, because the build side's keys filter the probe side's scan.

## `IN` of tuples

`(a, b) NOT IN (SELECT ..)`, and `IN` inside an expression, looked for an unknown comparison among all pairs of rows: 170 CPU seconds
against DuckDB's 2.3. Only pairs with a NULL field are compared now, which takes 9.5. The expression form still commits the outer rows,
and joins them three times. A mark join that knows about NULLs would need neither.
