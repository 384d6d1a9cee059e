# The fixed latency of a narrow query

**Problem.** With 8 workers, `most_traded` took 0.84 s against a roofline of 0.59 s, and joins with little work 1.2 s against
0.65 s. Their timelines showed where the rest went:

| Part | ms | The roofline allows |
|---|---|---|
| Planning | 70 to 100 | 54 |
| From the first call to the slowest of 8 cold starts | 400 to 600 | 290, the median |
| Each further stage: commit, poll, read, and the slowest of 8 of each | 60 to 180 | 68, for one or two stages |
| From the outcome's PUT to the end of the process | 45 to 220 | 68 |

`block_trades` spent three stages and a manifest on 220 kB, because its filter passes far fewer rows than estimated.

## Each change

Simulated under `standard`, with `coldq-simulation measure SHAPE --workers 8 --runs 1000`; p50 / p95 in ms. Each row adds to
the one above. The shuffle has one level.

| Change | `aggregate`, 0.3 s tasks | `shuffle`, 0.2 s tasks | `shuffle`, 2 ms tasks |
|---|---|---|---|
| Before | 915 / 1,227 | 1,160 / 1,594 | 745 / 947 |
| Twins, and local completion, which applies only to the last column | 816 / 1,172 | 1,064 / 1,505 | 541 / 642 |
| GETs instead of a LIST for up to 12 producers; the client's polls overlap | 798 / 1,135 | 1,014 / 1,411 | 521 / 611 |
| The committer responds without deleting its own writes (reverted: a slow PUT could outlast the other deletions) | | | 517 / 603 |

On real processes, the first three rows together: medians of 11 runs of the whole command, two alternating rounds, two days
of 38 million quotes, on a shared 32-core machine at a load of 35.

| Query | Before | After | Worker CPU seconds before | After |
|---|---|---|---|---|
| `most_traded` | 0.86, 0.82 s | 0.74, 0.69 s | 0.30, 0.29 | 0.42, 0.35 |
| `top_symbol_order_imbalance` | 1.11, 1.12 s | 0.91, 0.96 s | 1.05, 1.03 | 0.89, 0.75 |
| `block_trades` | 1.14, 1.10 s | 0.81, 0.83 s | 0.52, 0.47 | 0.45, 0.39 |

## Twins

The [first design](launch.md) rejected doubling every invocation, because the second calls queue behind the first. They do,
and still win often enough. The first heartbeat already was a PUT, so making it conditional decides between the two for free.

| Workers (`aggregate`, 0.1 s tasks, 200 runs) | 4 | 8 | 16 | 32 | 48 |
|---|---|---|---|---|---|
| Gain at the median, ms | 90 | 82 | 87 | 68 | 43 |
| Cost before and after, cents | 0.025, 0.030 | 0.040, 0.049 | 0.064, 0.082 | 0.113, 0.148 | 0.158, 0.211 |

The limit is 32. A twin costs about $0.00001 and a process start, which shows only in queries as small as these.

**Wrong first rule.** A twin that had already sent a commit stayed, since its sibling might have lost that commit and exited. With
10 ms tasks both stayed, and the cost rose from 0.060 to 0.107 cents. Now the heartbeat alone decides, and its winner ignores
a commit that it loses to its twin.

## Local completion

Choosing widths after a commit would need a new plan on the workers. Running the existing tasks on one worker needs nothing
from the planner, and covers every operator. It is safe because only the outcome is committed.

- **Bytes alone were the wrong test.** With few bytes but 0.2 s tasks, the attempt competed with the finisher's own task until
  its timeout, and a two-level shuffle went from 1.17 to 1.49 s. The planner's estimate of the work now counts too, scaled by
  the actual over the estimated bytes.
- **The simulation found a bug.** Keeping a polled commit in memory for a second reader also kept a corrupted read, so all nine
  attempts failed. A failed attempt now discards what polls have brought.

## Not built

| Option | Expected gain | Why not |
|---|---|---|
| Launch while the client plans | See below | Errors and the cost limit are promised to come before any launch, and the width is unknown |
| A pool of spare workers that claim tasks | 60 ms more than twins at the same count | Each lost claim is a serial PUT of 41 ms |
| Three invocations of a look-up | 20 ms at the median | Half as much CPU time again |
| Outputs in invocation responses | One poll | A consumer may read only committed output, and a worker with a later task has not responded yet |

## A wide query

`trade_value_histogram` at 669833d, with 125 workers on 40 machines of two cores under `standard`, took 1.55 s. Its median task took 0.18 s.

| Until | Seconds after the start |
|---|---|
| The plan exists (`--dry-run`) | 0.16 |
| The first, the median and the last worker run | 0.48, 0.77, 1.28 |
| The last scan sends its commit | 1.43 |
| The outcome is sent, after four more stages | 1.50 |

Deciding those stages [before the last commit](adaptive-execution.md#when-to-decide) leaves one PUT and one poll at the end. The launch is most of the rest: 0.4 s of
calls at the platform's rates, and the slowest of 125 cold starts.

**Launching during planning was not built.** Early workers would poll for the query's record, which holds the plan. On 43,000 row groups and a loaded machine, medians of
15 dry runs took 88 ms for `SELECT 1`, which only loads the dataset version, 171 for a look-up, 195 for an aggregate and 358 for an ASOF join. Less the GET of the record, a
launch after binding could so gain 55, 80 and 245 ms. But a refusal for cost, for archived files or for an unsupported operator comes later, and is documented to launch nothing. The width is
unknown then too, so a look-up would pay for a wide query's early workers, or a wide query would gain nothing.

Wider small scans were simulated instead (`aggregate`, 200 runs, equal total work). 10 workers instead of 7 gain 46 ms at the median, 15 instead of 11 gain 49, and 28 instead of 22 gain 95.
Each costs 16 to 21% more, and loses where cores are scarce (expected, not measured), so the widths stay.

## Cancellation

The last worker exited 1.5 to 1.75 s after a cancellation. It was a finisher, which waited 1.2 s between its two deletions so that
the others' last writes came first. They now poll every 0.4 s, and it waits 0.6 s. At 2,000 workers the interval stays 1 s:
0.8 s would add about 4,000 requests to an exchange that has 5,000 to 10,000 left in its budget.
