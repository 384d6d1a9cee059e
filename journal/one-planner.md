# One planner and one cost model

## Problem

Planning was spread over four crates, function names were matched as strings across them, and no test showed what a change to one
rule did to other plans. `--workers` selected a second cost model, which the tests used and users did not.

## Decisions

**Snapshots come from footers without rows.** The files of `tests/plans` have real Parquet footers whose column chunks all start at
one offset. They pass through the real catalog, so the test needs none of its internals, and did not change when the catalog's format did.
A snapshot has one line of operators for each output: full `EXPLAIN` texts would change with every expression.

**Tests lower one parameter.** `CostModel::stage_latency_seconds` gives small tables the plans of large ones. Two attempts to scale more with it failed:

- The 2 ms for each split, added to every scan estimate, outweighed the rows of small tables, and in-place plans were no longer reached. It now counts
  only in a scan's width. That also gives an ASOF join over many small files more than one task.
- The rows that two cells both read do not shrink with a table, so the choice between reading cells in place and exchanging them keeps the default latency.

**Cells are no smaller than what they read.** Eight cells over two pages read 160,000 rows for 40,000. Aggregates and equi-joins now limit their cell count.

**The worker has its own executable.** Stripped, it has 102 MB where `coldq` has 170 MB, both with the workspace at `opt-level` 1.

## Unbounded planning

| Input | Cause | Fix |
|---|---|---|
| `id * random()` | The probe for distinct values narrowed its range until results repeated | Volatile expressions are not probed, and there are at most 17 rounds |
| `repeat('ab', id)` | The same probe built 256 such strings | Nor are expressions whose size grows with a value |
| N nested `CASE` projections under a filter | Filter pushdown inlined them to 3^N nodes | A move may duplicate at most 200 nodes |
| The same, after that fix | `EliminateOuterJoin` inlines all projections while it looks for a join, even if there is none | It runs only directly above a join |

The last cause was a surprise: the test for the third reached 115 GB. Run such tests under a memory limit.

## What remains

- Join order kept its own estimator at first. It [now runs on the physical plan](join-order.md#one-estimator).
- `Distributor` still chooses and emits in one recursion, and tries strategies in source order. Row order is a demand passed down, not a property of a fragment.
- The planner charges 0.25 s for a stage, and the reported estimate 0.1 s.
- `EXPLAIN` still prints an aggregate's arguments with the kernels' names.

## The width of a stage, at 1bd77706

A stage with `w` seconds of work gets one task below 0.5 s, and otherwise `w^0.75 / 0.3 + 2`, at most 2,000 or `--workers`.
It gets more if a task would scan over 400 MB, receive over 300 MB or 16 million rows, or send over 1 GB, as measured in memory.
