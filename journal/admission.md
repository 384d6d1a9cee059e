# Which queries start under overload

**Problem** (K29, K43). With forty analysts at once, 14 to 21 of 78 queries timed out on 240 machines, and the bill tripled, although eight at a time ended all 78 in the same total time.
All queries launched at once, and shared the cores. Large ones then reached their timeout together, with most of their work paid for. Under a concurrency limit, their coordinators held every slot, and look-ups waited.

## Options

| Option | Assessment |
|---|---|
| Order the calls by the query's age, after a 429 | Built earlier ([waves](waves.md)), without a gain. The `standard` profile sends no 429 before the machines' memory is full |
| The stand-in launcher refuses workers beyond a few for each core | Not built. It leads to the case above, in which 9 of 42 queries timed out |
| A worker lowers its priority if its query is young | Not built. Queries that arrive together have one age, the network's CPU time has no priority, and Lambda would not gain |
| A fixed number of wide queries at once | Not built. No number fits 32 cores, 480 cores and Lambda |
| **A queue of tickets in the store, in which only contended queries hold others back** | Merged |

A query with 32 or more tasks in a stage stores a ticket and lists the others at the same time, so it waits for one round trip of about 55 ms (from the profile), and pays for two requests and two more each second.
It starts once the older tickets weigh 8 or less. A ticket weighs 2 until its query has run for a second, and after a 429. It weighs 1 if a census shows that a quarter of its workers wait for cores, or that 5% of its requests got a 503, and otherwise 0.
The census is taken only while more than four tickets exist. The first version had no weights, and a limit on the number of blocking tickets.
Tickets expire by the store's clock, so a killed client holds the queue for 6 s. The query has no record while it waits, and its wait shows as planning time.

## Measurements

48 machines of two cores with a fifth of the real data, sorted, `standard`, the 81 tuning queries in one random order, default options, one run each, on ec86c2ed with this change.
The bill is the stand-ins' metering. Every answer equals the first run's.

| Analysts | Blocking tickets allowed | Failed | p50; p95 | Total time | Bill |
|---|---|---|---|---|---|
| 8 | no queue | 0 | 7.3; 17.3 s | 83 s | $1.46 |
| 8 | 4 | 0 | 8.6; 15.2 s | 89 s | $1.02 |
| 40 | no queue | 36 | 48.0; 58.0 s | 104 s | $8.50 |
| 40 | 3 | 6 | 33.8; 53.2 s | 83 s | $0.78 |
| 40 | 4 | 7 | 31.7; 57.1 s | 84 s | $1.08 |
| 40 | 6 | 3 | 31.3; 55.4 s | 87 s | $1.64 |
| 40 | 8 | 1 | 36.4; 56.8 s | 86 s | $1.88 |

The remaining failures are a lack of capacity. Narrow queries pass the queue, so soon all forty analysts wait with a wide one, and those need about 60 s together.
In the simulation, `queued_query_is_answered_or_is_refused_before_its_start` is their expected failure: of 20 queries that need 60 s together, the last two start and time out.
A higher limit slows the narrow ones, which delays the later arrivals.

The same on 240 machines with the real data. The target is no failure with forty analysts, at 1.5 times the bill of eight:

| Analysts | Rule | Failed | p50; p95 | Total time | Bill |
|---|---|---|---|---|---|
| 8 | 4 blocking tickets | 0 | 9.3; 17.6 s | 100 s | $3.36 |
| 40 | 4 | 8 | 43.8; 57.3 s | 91 s | $3.27 |
| 40 | 8 | 0 | 40.2; 52.0 s | 87 s | $4.99 |
| 40 | **Weights,** after two machines were destroyed | **1** | 42.0; 54.8 s | 90 s | $5.15 |

Four is cheaper, but leaves cores idle. Eight keeps them busy, but eight queries hold 24 slots with their coordinators alone, and look-ups then starve under a small concurrency limit. The weights give about eight in the first case and five in the second.
Eight analysts were not timed with the weights, or without a queue on these machines. They almost never wait with them, so their bill should be that of no queue.

Simulated (`measure-scenarios lookups-4`, two or three runs), with 24 slots and forty analysts whose queries need 104 s together:

| Blocking tickets allowed | Look-ups: p50; p95 | Heavy answers a minute |
|---|---|---|
| no queue | 23.95; 54.90 s | 21.7 |
| 3 | 0.47; 1.09 s | 20.2 |
| 4 | 0.52; 1.30 s | 19.0 |
| 6 | 0.76; 4.29 s | 21.2 |

## What failed

- **Starting every query after three quarters of its timeout.** They then all started together, and stopped those that ran. Now only those with at most four predecessors do, and the others are refused.
- **Blocking for a whole minute.** The five steps of one `table optimize` ran for 56 to 75 s, and would have blocked the whole queue.
- **A ticket for every simulated query.** Its requests change all random draws, and six tests failed on their new schedules, one of them for a ticket that `gc` left. Only `admission.rs` and the scenarios join the queue there.
  One of those schedules is a lead: a killed client and transient Invoke errors left a query without an outcome (K28).
