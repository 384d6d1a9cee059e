# Deleting rows

A nightly job must replace a day and apply cancellations, and coldq may not change a user's file. The scan already applied the
deletion vectors of lake tables as a filter, so no count, bound or limit is trusted in a file that has one. `DELETE` reuses that.

## How the rows reach the client

The sizes are calculated for one day of 2.9 billion quotes.

| Result of the query | For a whole day |
|---|---|
| Each position | 23 GB |
| `bit_or` of 64-bit words, which needs no new operator | 45 million groups to exchange |
| **A Roaring bitmap for each 4 million positions** | 700 rows and under 1 MB, but workers still count to 2.9 billion |

So the planner also removes each file whose statistics prove the condition, and reports its key. A query still runs, with one
worker and no input, so that the history, the cost limit and cancellation need no second path.

## Some rows of a part

A bitmap belongs to a base file, but the query sees the part.

- Reading only the sources fails on archived days that have no selected row, and gives `rowid` and `LIMIT` another meaning.
- Sorting the sources again to map positions costs as much as `optimize`, and ties differ if the part was sorted twice by different keys.
- Joining on all columns reads the whole day, and SQL's equality does not tell `-0.0` from `0.0`.
- **Running the condition again on the sources** of only the divided parts. Subqueries still read the visible table, and both queries share
  one snapshot and `now()`. It refuses the target's virtual columns and random values, and compares the two counts of each part.

## Concurrent commits

Applying the bitmaps to a later version would let an `INSERT` commit first and keep rows that the condition selects. A reader of
the version in between would then see no serial order. So every table and definition that was read must be unchanged, or the
statement runs again. A table that changes more often than a `DELETE` takes can therefore make all five runs fail.

## Measurements

Dev profile, `standard`, one node on a shared 32-core machine, generated quotes. Seconds for `coldq query`, three runs, in the commit "Add DELETE".

| Statement | 60,000 rows, 3 files | 50 million rows, 100 files, 25,000 row groups |
|---|---|---|
| One day by its date | 0.62 to 0.72 | 1.12 to 1.30 |
| One day by a subquery | 0.71 | 1.97 to 3.43 |
| One row | 0.61 to 0.67 | 1.10 to 1.31 |
| Every third row | 0.60 to 0.82 | 2.72 to 2.97 |
| A sum of one column before that | 0.45 to 0.46 | 2.19 to 2.37 |
| The same sum after it | 0.34 to 0.47 | 2.28 to 3.29 |
| `INSERT` of one row | 0.67 to 0.71 | 1.00 to 1.29 |

The large table's query for a day took 0.35 s, so the commit took most of the time. It kept only the manifests before the first changed file. It now keeps
every unchanged one. With 400 files and 100,000 row groups, alternating runs that deleted the first of 20 days took 2.16 to 2.35 s before, and 1.02 to 1.18 s after.

## What a table without files broke

- A refresh infers columns from files, so the state keeps the descriptions of retired ones, as a promotion does.
- `table optimize` without a partition column wrote a part with no source, after which the state did not load. A test found that.
- Only a file's layout tells a UUID from text, so the empty table keeps its last layouts.

## The exact rules, at 1bd77706

A file that loses all rows is retired, and any other gets a bitmap and is remembered like a retired one. No file is read whose statistics prove the condition.
`--dry-run` leaves out the second query, which finds a part's rows in its sources.
