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
