# Sharing a prefix's request rate

**Problem.** Tasks planned for four times a prefix's rate and relied on 503s, which hit up to 65% of a query's requests. A day of 2.9 billion quotes
from pyarrow has 45,000 row groups of 1.45 MB in one prefix. A query that needs 0.24 MB of each can send 45,000 requests, which take 7 s, or read 65 GB, or
anything between. The best point depends on the bandwidth that a worker really gets, which the plan does not know.

## The worker's limits

One loaded 32-core machine, `fault-free`, `perf` over a scan of `ts`, `bid` and `ask` from pyarrow's snappy files: 868 MB on 8 workers took 2.0 CPU seconds.

| Part | Share of the workers' CPU time |
|---|---|
| Snappy | 28% |
| Other decoding and the aggregate | 27% |
| Page faults of the I/O thread | 19% |
| `recvfrom` | 10% |
| The copy from hyper's buffer | 4% |

So a worker consumes about 430 MB a second, and the sustained link of 75 MiB/s binds first. Response buffers are reused: a worker that read 460 MB faulted in 130 MB.
Touching 128 MiB took 100 to 119 ms, 89 to 102 ms with `MADV_POPULATE_WRITE`, and 352 to 508 ms with huge pages. Removing the copy would need our own HTTP client.
**The copy and the faults therefore remain.** The CPU time per request was not measured again.

## Pacing

The plan gives each task a fraction of each prefix's rate, in proportion to its row groups. A token bucket enforces it. A task whose queue keeps growing
doubles its rate until its first 503, because tasks that skip most of their splits would otherwise waste the rate.

Modelled in `coldq-aws/tests/rate_share.rs`: eight queries of 50 tasks share a tenth of S3's rate and need at least 21 s, while one task sends 100 requests.

| Reaction to a 503 | Recovery per second | Small query, s | Last large query, s | Throttled |
|---|---|---|---|---|
| At least 10% off | 8% | 5.3 | 23.7 | 31% |
| That only after four in a row | 4% | 1.7 | 24.9 | 24% |
| A factor of e per 0.15 s of throttled requests | 8% | 2.8 | 24.7 | 31% |
| Per 0.3 s | 3% | 0.6 | 25.3 | 22% |
| Per 0.3 s | 6% | 1.0 | 24.2 | 29% |
| **Per 0.3 s, and at most half per round trip** | **4%** | 0.8 | 24.3 | 27% |

A fixed factor per 503 is fair between processes, and so starves a query that has few of them.

## Which gaps to read

Three rules were built in turn.

1. **Use the tokens that have accumulated, and merge the rest.** I expected this to balance itself, since merging slows a task and tokens then accumulate.
   But a task filled its whole window with unneeded bytes at once, and its bucket overflowed while a slow link delivered them.
2. **The same, but wait for tokens while 16 MiB are under way** (`7f2b8f9`). A task that was slightly short of tokens still merged most later gaps.
   Scaling the 16 MiB with the throughput gained nothing in the model; the cluster runs of this rule had that variant.
3. **Merge so that the rate and the measured link finish the remaining work together** (since replaced by [the prefetch window](prefetch-window.md)).

Modelled in `coldq-scan/tests/pacing.rs`, as seconds for one task with 300 such row groups:

| Tasks on the prefix | At 20 MB/s: limit | Rule 2 | Rule 3 | At 75 MB/s: limit | Rule 2 | Rule 3 |
|---|---|---|---|---|---|---|
| 50 | 3.0 | 3.2 | 3.5 | 1.6 | 1.8 | 1.6 |
| 165 | 6.9 | 7.9 | 7.4 | 3.5 | 3.6 | 3.6 |
| 500 | 12.8 | 16.5 | 13.8 | 4.7 | 5.3 | 4.9 |
| 2,000 | 18.2 | 24.1 | 23.5 | 5.4 | 6.9 | 7.3 |

Measured on 48 machines of 2 cores under `standard`, on the real-size benchmark's last day. The runs are single and did not alternate, the builds also differ
in other changes, and **one machine was down during the runs of rule 3**, so they do not rank rules 2 and 3.

| Query | Build | Seconds | Dollars | GB | Throttled |
|---|---|---|---|---|---|
| `spread_by_symbol`, `sorted-pyarrow` | `ee8a928` | 15.8, 20.3 | 0.17, 0.33 | 10 | 63 to 66% |
| | Rule 1 | 14.4 | 0.13 | 41 | 0 |
| | Rule 2 | 10.4, 10.0 | 0.07 | 36 | 0 |
| | Rule 3 | 17.1, 12.2 | 0.09 | 33 | 1% |
| `closing_quotes`, `sorted-pyarrow` | `ee8a928` | 14.7, 14.3 | 0.08 | 38 | 14% |
| | Rules 1; 2; 3 | 10.8; 9.8, 9.4; 10.5 | 0.10; 0.08; 0.09 | 37; 35; 33 | 0 |
| `spread_by_symbol`, `arrival-pyarrow` | `ee8a928`; rules 1; 3 | 13.3; 14.6; 15.9 | 0.12; 0.12; 0.13 | 29 to 30 | 0 with the rules |
| `closing_quotes`, `arrival-pyarrow` | `ee8a928`; rules 1; 3 | 14.2; 16.2; 17.3 | 0.11; 0.15; 0.14 | 42 | 0 with the rules |
| `sum(bid), sum(ask)` where `symbol < 'G'`, `sorted-pyarrow` | `ee8a928` | 1.7 | 0.007 | 0.5 | 16% |
| | Rules 2; 3 | 2.3; 1.8, 2.0 | 0.007 | 4.2; 2.5 | 0 |
| Eight of those at once | `ee8a928` | 12.5 to 14.1 | 0.22 | 6 | 64% |
| | Rules 2; 3 | 12.7 to 13.8; 4.9 to 14.1 | 0.20 | 32; 19 | 22%; 28% |

Beside those eight, a query of 13 workers took 1.4 and 2.0 s under rule 3, against 0.8 s alone. A look-up took 0.4 to 1.1 s under rule 2, and did not starve at `ee8a928` either.

In arrival order these machines' CPUs are the limit, since a byte costs the store 9 ns. Why those runs are 10 to 20% slower than before is not known.

`single-partition` was run only on the loaded machine: 24,000 tiny row groups in eight prefixes, 63 workers, three runs. `ee8a928` took 4.8 to 5.3 s and $0.018.
Rule 3 took 5.6 to 8.6 s and $0.021 to $0.027, with 19 to 31% throttled. That prompted the limit per round trip above, whose rerun was lost in the machine's noise.

## Fewer bytes

| Change | Case | Before | After |
|---|---|---|---|
| Best files first, and no fetch past the threshold | `last_quote_before_time`, `arrival-pyarrow`, on the 48 machines | 7.3 s, 31 GB, $0.05 | 1.4 s, 0.57 GB, $0.005 |
| Filter columns first | `SELECT *` where `bid_size * ask_size = 77`, 58 million quotes, 4 local workers, `fault-free` | 1,408 MB, 1.04 CPU s, $0.0006 | 233 MB, 0.59 CPU s, $0.0007 |
| Gaps of up to 128 KiB are always read | `ts`, `bid` and `ask` of the same | 1,310 GETs, 837 MB, $0.00086 | 940 GETs, 917 MB, $0.00072 |

Filter columns go first only after row groups without a match have been seen, so an unselective filter never pays the second round trip.
A hedge now waits while the process receives 60 MB a second. Its gain was not measured.

## Left open

- Under `single-partition`, one share per bucket after the first 503 would adapt faster than one per prefix.
- Two scans of one prefix in the same query each plan for the whole rate, as two queries do.
- The planner's widths and estimates know neither the rate nor the unneeded bytes. A scan for top rows is still sized for all its splits.
- A task of less than 64 MiB never fetches filter columns first. A selectivity estimate in the plan could start it that way.
- Above 40,000 row groups, splits are still whole files. Planning took 0.13 to 0.29 s for the queries above.

## Sizes of requests, at 1bd77706

A scan divides 90% of a prefix's rate among its tasks, and each 503 shrinks a task's share for some seconds. Requests have 1 to 8 MiB. When the share cannot keep
the worker's link busy, they grow to 32 MiB and span unneeded columns.
