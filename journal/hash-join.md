# Hash joins

## Problem

At 8 workers, TPC-H took 2.1 times DuckDB's CPU time, and Q17, Q10 and Q9 three to five times. Joins that keep build rows,
and semi or outer joins with a filter, ran in DataFusion's operator. Every probe row was fully decoded before it was
hashed, although in most joins few match.

## Changes

| Change | Why |
|---|---|
| One prober for all join types | Each lists the pairs with equal keys and filters them, then emits them or only marks their rows. Without a filter, a semi or anti join marks keys and lists no pairs |
| A bitmap with ranks for one integer key | An array of row numbers needs 32 bits for each value of the range, so a filtered key column is too sparse for it. The bitmap needs 1.5, so it allows 128 values for each row, and is also an exact filter |
| A filter for each key column in the probe side's scan | The scan then decodes the other columns only for passing rows, and tests a dictionary's entries once. It reaches through lower joins of the same task |
| A self-join reuses the build side's identifiers | Its probe keys are the same |
| Each class of equal keys is stated once | Q9 hashed four keys where two suffice |
| A class's domain is that of its smallest table | The smallest distinct count overestimated the join with a filtered date dimension, which then came last in TPC-DS 22 and 39 |
| A small filtered table also filters an aggregation that it is joined with | Q17 aggregated 600,000 groups to use about 600, and exchanged 63 MB; now under 1 MB |
| A materialized `WITH` table gets its readers' filters and columns | DataFusion's rules stop at its scans. TPC-DS 39 exchanged 14 MB; now 2 |
| Cells for a bucket of a clustered column, and for a second timestamp that follows the sort column | Such joins exchanged both inputs |

**The filter does not delay the scan.** Waiting for the build side would cost a round trip before the first byte. The scan
starts with a filter that has no test yet, and the test is set before the first batch is decoded. It passes everything
for 15 batches after one in which it kept more than 60%.

**One filter for each column, not one for the combined key.** A combined hash would need every key column decoded for all
rows. For `trades_at_quote_updates`, the timestamp alone rejects most quotes.

## Figures

Worker CPU seconds, one run each on a shared and loaded machine. The second column includes changes to the scan,
the aggregation and the runtime.

| Query | Workers | Before | After | DuckDB |
|---|---|---|---|---|
| TPC-H at scale factor 3, all 22 | 1 | Not measured | 16.9 | Geometric mean of the ratios 0.87, maximum 1.28 |
| The same | 8 | 46.4 | 38.8 | 20.6; geometric mean about 2.1, before and after |
| Q9; Q17 | 8 | 8.3; 5.05 | 3.6; 1.83 | |
| TPC-DS 4; 11; 22; 39 at scale factor 1 | 4 | 4.69; 2.55; 2.27; 1.17 | 3.38; 1.95; 0.80; 0.40 | |
| `same_microsecond_quotes`, arrival order | 8 | 8.2 | 5.1 | 5.84 |
| `trades_at_quote_updates` | 8 | About 2.2 | About 2.2 | 2.33 |

Before the last of these changes, the geometric mean for TPC-DS at 4 workers was 2.4 times DuckDB's. It was not measured again.

## What remains

- At 8 workers, small TPC-H queries are mostly fixed costs: process starts, page faults (15 to 20% of the profiles), and
  a broadcast build side that every worker indexes again.
- TPC-H Q10 at 8 workers still takes 4.5 times DuckDB's CPU time.
- A join's result is not known to stay clustered, so Q9 broadcasts `orders` instead of joining it in cells.
- `same_microsecond_quotes` on files sorted by symbol still exchanges its input: its key is a concatenation, from which no
  cell can be derived. Three attempts on its CPU time, in one run each at 8 workers on arrival-order files: reused
  identifiers left 8.2 s; concatenation inside views and a key table that is sized once gave 6.8 s; cells on the
  bucketed time gave 5.1 s and no exchange, where it was 119 MB.
- `block_trades` reads 2 million rows for each day and keeps under 1%; its CPU time is the start of its workers.

## Comparisons on a frequent key

A probe row that fails a comparison with both extremes of its key now gets no pairs, for any join type and number of conjuncts. Sorting each key's rows would skip
more pairs, but loses the shuffled order that finds a first match early. A query that timed out now finishes (`tests/joins/test_frequent_keys.py`); it was not timed.

**Failed.** For a key that is frequent in both inputs of a semi join, I kept only each batch's extremes before spilling, and read a self-join's input twice.
The test still filled its disk, for a reason that was not found. Both changes were removed.
