# Materialized views

## Problem

Bars were a table that a job had to keep in step with the trades. After a correction, a day had 49,000 trades while its bars still counted 49,010, and nothing said so.

## Invariant

A stored partition has the rows that the query gives for the inputs that its fingerprint hashes. A reader computes the fingerprints of its own version, uses the
partitions that match, and computes the rest. So `INSERT`, `DELETE`, `optimize`, `promote`, `restore` and `COMMIT` have no code for views, and a refresh can commit any
partitions at any time without changing an answer.

The options were compared by reasoning; only the chosen ones were built.

| Question | Choice | Rejected, and why |
|---|---|---|
| Who finds a partition invalid | The reader, by a hash of the definitions, the columns' interpretation and the ordered files | Each writer: every command and every transaction would need the view's analysis, and would conflict with a refresh. A version number for each partition: a restore or a new day would invalidate too much |
| Which files a partition reads | One pass moves the partition column down the bound plan, and gives each scan a key or none. The scan's pruning rules then bound the key in each file | Planning the query for each day, and hashing its splits: 250 plans for each reader, and the plan depends on estimates. Trusting the user: a `lag` across days would be wrong without an error |
| How the missing days are computed | The same pass puts the filter on each scan that has a key | A filter above the query: the optimizer does not carry it through `t.ts::DATE = q.ts::DATE`, so the fingerprint and the plan could disagree on what is read |
| A join that crosses days | Right: that input is hashed whole, and `CREATE` says so | Refusing would also refuse a table of symbols. A range of earlier days needs a bound that an ASOF join lacks |
| A window or an aggregate that crosses days | Refused with the cause | One partition for everything is a table |
| What a partition is | A number. The ends of the files' ranges cut the numbers into spans with equal inputs | A list of values: statistics give only ranges, and a file without them has any value. So text cannot partition a view |
| Row order | By partition, then the query's | The query's alone: its keys are positions in the tables, which shift when an earlier day changes |
| Two refreshes at once | The second commit fails, and that refresh plans again | Merging: a paused refresh would replace newer partitions by older ones |
| `CREATE` | Stores nothing | It could not be part of a transaction, and a backfill needs many commits |
| A complete view | One hash of the tables' records skips the manifests | |

Two things are refused because a fingerprint omits them: `rowid`, which depends on all earlier files, and `filename`, which changes when a catalog is copied.

**Local dates.** Pruning had no bounds for local time, only a logical rule for a top-level comparison. A file's first instant need not have its least local date:
St. John's went from 00:01 back to 23:01. The bounds now use the offsets of the first and the last day, and every scan has them.

**A plan that looked sorted.** A write skips its sort if the plan only filters one table. That holds for the query of such a view, but not for the view's order. The
computed rows are therefore always in a union, with an empty input if nothing is stored.

## Evidence

EVIDENCE

## Measurements

MEASUREMENTS

## Left open

- While a partition is missing, each reader loads the file lists of the view's tables, also if it asks for one stored day.
- `table optimize` changes the files, so a refresh before it is wasted. A fingerprint cannot know that a sort leaves a view's rows unchanged, and with `last(price)` it does not.
- Steps run one after another. Each has up to 5 billion input rows, so a backfill is wide, but ten scattered corrections take ten queries.
- The fingerprints take about 22 bytes a day in the version record, which every query reads.
- A refresh lists all written objects, to find lost files and new ETags.
