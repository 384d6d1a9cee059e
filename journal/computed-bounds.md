# Pruning by computed bounds, and lists of tuples

## Problem

`WHERE date > (SELECT ..)` read every partition. The subquery is a join with one inequality, and
[join filters](join-filters.md) knew only equalities and bands. A list of 1,000 tuples was a chain of `OR`, and timed out.

## Computed bounds

| Option | Result |
|---|---|
| Replace `max(date)` by the catalog's bound | Not built. Bounds need not occur in the data, and other subqueries would gain nothing |
| Run the subquery first, and plan again | Not built. A query must survive its client |
| Give the join filter a half-infinite range | Chosen |

Invariant: the range contains every time that the comparison accepts, and the join still applies the comparison. A NULL bound gives an
empty domain. A constant in a one-row table, or the statistics of the other input, prune while planning.

The first version did not change `computed_bound` of the slow shapes, which still scanned 2.71 GB: a filter had to pass at most a quarter of the
scan, and the table has two days. An input of one row now prunes any scan of two stage latencies of which it may remove a quarter.

DuckDB is no reference for `price >= (SELECT max(price) ..)` on pyarrow's files with NaN: it returns no row. The test names the expected rows.

## Tuples

From 33 constant tuples on, the binder emits one `IN` list for each field, which prunes, and one hash lookup of the whole tuple.
Floats, decimals and lists with a NULL keep the chain of `OR`.

## What remains

- Bounds on floats and strings, and bounds under `OR`, prune nothing.
- Tuples and chains of `OR` have since become [joins](deferred-manifests.md), which prune by each pair.
