# Leases, false replacements and short timeouts

All figures are **simulated**, under `standard` unless a scenario says otherwise, with `coldq-simulation measure` and `measure-scenarios --details`. "Before" is 5787e7ef.
Virtual time repeats exactly, so versions are compared on the same seeds. The intermediate builds were not committed.

## Problem

The heartbeat interval was a sixth to a quarter of the query's age, so a late fault cost seconds. Without any fault, 1,000 workers on six cores made 500 to 700 replacements.
Requests by purpose, as shares of all dollars before:

| Query | Heartbeat PUTs | Their LISTs | Commit LISTs | Outcome polls | Commit PUTs and GETs | Table GETs |
|---|---|---|---|---|---|---|
| `aggregate`, 160 x 2 s | 25% | 4% | 2% | 2% | 6% | |
| `f-short-tasks` | 13% | 2% | 13% | 1% | 24% | 4% |
| `g-start` | 14% | 4% | 3% | 3% | 12% | 23% |

Claims and the deletion of scratch were under 1%.

## Leases

A heartbeat says how soon the next one is stored: 0.6 s times a power of two, from its task's age or predicted end. Observers only test expiry.

| Shortest lease | `aggregate`, 160 x 2 s, 40 runs: p50 / p95; cents | `shuffle`, 100 x 1 s, 20 runs |
|---|---|---|
| Before, 0.3 s | 3.27 / 3.88; 1.73 | 4.11 / 5.06; 1.77 |
| 0.6 s, and no replacement of slow workers | 3.99 / 4.91; 1.58 | 5.50 / 8.36; 1.82 |
| 0.8 s | 3.53 / 4.30; 1.53 | 4.03 / 5.14; 1.57 |

Deleting the verdict on slow workers failed, since exchange tasks could not yet be divided. It now applies only to a worker without helpers.
**Heartbeats buy latency, so most cannot be removed:** 0.8 s saved 12% of the dollars, for 8% more time in the aggregate. I kept 0.6 s.
Heartbeats on demand were not built: a worker learns of the demand only at its next poll, which is no sooner than a lease expires.

## False replacements

| `false-replacements`, seeds 0 and 1 | Replacements | Seconds | Dollars |
|---|---|---|---|
| Before | 562 | 80, 101 | 3.17 |
| Leases that grow with the worker's request latency | 463 | 83, a timeout | 3.27 |
| Also a permit for each verdict, and polls that back off | 40 | 74, 77 | 2.52 |

I expected the leases to suffice. But half of the verdicts were stalls, and most silent workers had seen no slow request before their late one.
Each of a hundred parents has too few children to tell overload from a fault. The count over the whole query does tell: W workers have W / 50 + 8 permits.
Crashes, coordinators, slow workers, 12 s of silence, and workers whose response nobody awaits need none. Without that last exception, children that were killed with their parent waited 12 s.
Deleting each parent's own budget failed too: a query whose workers could store nothing then passed 1.4 times its cost limit.

## Short timeouts

The fault check had errors just after their deadlines, and unknown outcomes at a timeout of 1 s. The start of the process was not counted, clean-up could use all the time
until the deadline, and the commit had 0.4 s however slow the store was. Workers were even launched after the timeout was due.
Now the commit gets six times the slowest recent read, clean-up a third of the remaining time, and a query whose timeout is due launches nothing.

From its code, the check's "no Parquet files" errors are correct: a reader queries the sorted table's directory by URL, and the writer empties it after each `table promote`.

## The limits on replacements, at 1bd77706

Replacements are [limited](../docs/guarantees.md#the-number-of-invocations), and overload replaces few: a heartbeat is a lease, which grows with its task's age and its worker's
request latency, and only 2% of a query's workers, plus 8, are replaced for a stall or for less than 12 s of silence.
