# Concurrent steps of `table optimize`

## Problem

The command sorted one day at a time. A small day took 1.3 s, nearly all of it a cold start and round trips, and 500 real days would take seven hours.
Each commit also decodes and encodes the table's whole state, so the commits alone are quadratic in the number of days.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Result |
|---|---|
| One query for many days | Files would have to be traced to their sources' parts, and a failure or a cost limit would lose all days |
| Concurrent steps that each commit | They conflict on the version number, and each loser rebuilds the table's state. The commits stay serial |
| Concurrent steps, and a group commit | **Chosen.** The step that holds the lock commits every waiting part, so batches grow when commits are slow |

- **A failed group.** One part's conflict must not discard its neighbors, so each then commits alone. After an *unknown* outcome none may retry:
  a created table promotes a part at once, the retry would look like a conflict, and the step would delete files that a version names.
- **Cost.** Each running step reserves its whole `--max-cost`. So the total limit holds as before, and the last steps under it run alone.
- **Concurrency.** The client does not know the cloud's size. The window starts at 8 steps, and grows by one for each finished step, up to 32 steps and 2,000 workers.
  It shrinks by one for a step that took 2.5 times as long as the fastest, relative to their estimates. These constants are not tuned.

## Measurement

`coldq table optimize q --partition-by date --sort-by symbol,ts` on 100 generated days of 200,000 quotes in arrival order, under `standard`, with one node on a shared
32-core machine whose load average was 50 or more. Release builds ran alternately. The row count and a sum of row hashes were equal before and after every run.

| Commit | Seconds | Dataset versions committed |
|---|---|---|
| 5787e7ef | 135, 127, 125 | 100 |
| 7b12378c | 17.7, 15.8, 15.8 | 37, 32, 35 |

7b12378c also has the workers' leases. The gains of the window and of the group commit were not separated.

## Commits outside the window

I extrapolated those figures to 40 s for 250 days, and then measured 82 s. Steps were reported up to 25 s after their commit.
The commit lock is not fair, and a step waited for it even if another had committed its part. It held its slot of the window meanwhile, and that wait counted as a slow cloud,
so the window shrank and the batches had two parts.

A step now leaves the window when its query ends, and waits for either its outcome or the lock. The same command on 250 such days in 2,000 files, with load averages of up to 360
and equal row counts and hash sums (not compared in the first run):

| Build | Seconds | Dataset versions committed |
|---|---|---|
| Before | 82, 58, 54 | about 115, 89, 101 |
| d6b13398 | 30.3, 26.3, 16.1 | 47, 40, 29 |

That build also [omits the constant key](sort-cpu-time.md), and the gains were not separated. The dry run of the 250 days took 4 s before.

## Two runs at once

A created table promotes each part at once. So two runs each won some steps, lost the others, and both failed on a sorted table. Now a lost step is discarded without stopping the others,
and the run fails at its end only if the table is not in order. Planning the lost steps again was rejected by reasoning: a table that keeps changing would need a limit on passes and on their cost.

## Left open

The client takes 9 s of CPU time for the 250 days, mostly because each commit builds manifests again, on the thread that drives the steps. A batch now indexes the base files once, and not for each part (K38). The gain was not measured.

## The exact rules, at 1bd77706

- Each part is one step. Up to 32 steps run at once on 2,000 workers, and those that finish together share a dataset version. A later run skips finished steps. Values that share a file share a step, and a timestamp stands for its UTC date.
- Insertions, refreshes and other runs may go on meanwhile. A step whose sources they change is discarded, and the command then fails at its end unless the table is in order.
- Files that are already sorted by a key and a time are rewritten without an exchange.
- A query that scans over 50 million rows for a few values of an unsorted column prints a `hint:` with the command. `EXPLAIN` and the statistics have it too.
- `--timeout` (10 minutes) and `--max-cost` apply to each step, and `--max-total-cost` to all together. Each running step reserves its `--max-cost` of that total. `--dry-run` prints the estimates.
- A step uses the fewest workers that sort in memory, unless you give `--workers`, which runs one step at a time. Each writes its own files: about 4 million quotes, or 34 MB.
- Inserted files stay stored beside their part until it is promoted. In a table from `CREATE TABLE`, that happens at once.
