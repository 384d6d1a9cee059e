# Requests and CPU time of large exchanges

## Problem

At `f2040c2` on 96 cores, `distinct_messages` timed out after 666,604 requests and $1.56. Its exchange was direct, 567 x 512, which
explains 290,000 reads. By the prices, about 79,000 of the requests were PUTs or LISTs. Commits are spread over shards so that no
prefix is throttled, here 41, and every waiting consumer listed every shard: 21,000 LISTs and $0.10 for one round.

Simulated figures below are from `coldq-simulation measure SHAPE` under `standard`. Cluster figures are single runs on 40 worker
machines of two cores, with `sorted-pyarrow`, a day of 2.9 billion quotes, default options and checked answers. Local figures are from
44 million quotes in the generator's sorted files, on a loaded machine of 32 cores.

## Finding commits

| Option | Verdict |
|---|---|
| Sizes in invocation responses | Not built. A worker that has a later task has not responded, and a consumer cannot receive a response |
| Larger shards | Not built. One shard's slice reads would exceed its prefix's rate |
| The decision names the commits that it has seen | Chosen. It covers 50 to 90% of them, for about 5 bytes each |
| Coordinators list the shards, and publish the sizes in one object each | Chosen for the others. It adds a PUT to the path, but consumers poll several times as often |

| Simulated shuffle, p50 | Seconds | Cents | LISTs of commits |
|---|---|---|---|
| `--workers 400 --levels 1 --runs 2`, before and after both | 7.28, 6.30 | 24.2, 16.2 | 16,049, 910 |
| `--workers 400 --runs 8` | 7.16, 7.07 (p95: 7.81, 8.20) | 13.0, 12.4 | 2,671, 1,449 |
| `--workers 2000 --runs 2` | 9.26, 8.15 | 64.2, 59.5 | 8,553, 3,330 |

A poll by GET used to fetch 128 KiB of a commit whose slice lay elsewhere. It now fetches only the summaries if all known commits are larger.
Limiting the interval of such polls to 0.2 s gained 0.16 s at 2,000 workers.

**A failure.** Scheduling 2,000 tasks for each batch of commits takes CPU time from the coordinator's own task. Sleeping 30 ms after each
proposal also stopped its reads of summaries, and the simulated shuffle went from 8.08 to 9.55 s without faults. It now keeps reading
between proposals (7.88 s, with other changes). The simulation does not charge for scheduling, so the gain is unmeasured.

## Levels

The model valued a second of latency at $0.40, and counted one pass over an exchange. `bid_value_distribution` read 169,000 slices of 6 kB
twice, once to count and once to number the rows. A second is now worth $0.08, near the ratio of the cost and latency targets, each pass
counts, and the passes share one relay.

| `bid_value_distribution` on the cluster | Seconds | Dollars | Requests |
|---|---|---|---|
| e900064: direct, 262 x 645 | 33.6 | 0.59 | 465,838 |
| 669833d: one relay, 262 x 472. The lower width is another change's | 25.3 | 0.28 | 130,497 |

The higher price alone gave a 2,000 x 2,000 exchange of 1 GB a third level, which is [a second slower](exchange-offsets.md). Raising the
price of a task too prevented that, but halved the relays of small exchanges. A level's latency now grows with its width instead.

Three smaller changes were not measured alone. A relay had up to one slice per partition, eight times its consumers. Range exchanges
keep a slice per consumer, so that clustered keys need no relay. The slice buffer holds rows only for the slices that it is filling.

**A wrong guess.** A self-join names its input twice, so I cached the fetched ranges. No read was saved: the hash join already buffers a
shared input. The cache was removed.

## Samples

The sample of that sort scanned 21 to 27 GB in the first 8 to 10 s, as much as the sort's own scan. It now reads one of every few row groups, and at
least 16 for each range. The first version selected among splits, and did nothing on the cluster, where 44,500 row groups are planned as whole files.
Locally, with 43,000 row groups of 1,024 rows, the sample went from 514 to 43 MB, and the slowest sorting task from 1.42 to 1.44 times the mean.
Sizing that stage from its reduced work gave it one task, and the ranges came a second later, so it keeps the scan's width. The final version has not run on a cluster.

## CPU time of the 2,000 x 2,000 shuffle

The target is 15 s for 11.6 billion rows on 1,000 cores: 1,290 ns per row, with the store's share. A rehearsal at that load per machine took 22 s before
this work, with 660 ns of worker CPU time and 9 bytes per row. Locally, with `--workers 8`, which gives tasks of the same size:

| Attempt | Result | Kept |
|---|---|---|
| [Trailing digits as one number](exchange-encoding.md#trailing-digits) | 372 to 316 MB, 21.2 to 20.0 CPU seconds in one level | Yes |
| A table of digits, and decoding by column | Decoding identifiers went from 7.3 to 5.8% of the samples | Yes |
| Never returning freed memory | 829,000 and 834,000 page faults | No |
| [Huge pages](exchange-encoding.md#huge-pages) | 24,000 page faults, but 29% more CPU time | No |

With these and the aggregate's changes, two levels took 316 ns per row while the machine was quiet: 116 in the scan, 86 in the relay and 101 in the aggregate.
About 40% is partitioning, encoding and decoding, and 20% the kernel. No function has more than 7%.

On the cluster, e900064 answers `distinct_messages` in 61.2 s with 484,198 requests, 2,107 CPU seconds and $1.14, under a timeout of 75 s. That is
seven workers per core, and $0.81 of it is billed time. With the aggregate's changes it took 55.1 s, 556,251 requests, 1,543 CPU seconds and $1.01.
**So on 80 cores it is near the default timeout, and above the $1 that is the target for 500.** The slices explain 295,000 of those requests. My guess for
much of the rest is split tasks: every consumer reads each of their pieces separately.

## Not built

- A relay that forwards frames would save up to 86 ns per row, but its producers would cut frames of about 600 rows, which
  [cost as much](exchange-encoding.md#forwarding-at-an-intermediate-level).
- A commit of 40 MB takes 0.7 s on one connection. A multipart upload would save about 0.5 s per level, at an equal cost in dollars (modelled).
- Producers that commit after the decision are read by every consumer of a sparse exchange. A commit list could name their slices.

## Tests that changed

The two injected decision bugs were no longer caught: with an earlier decision, the graph gave no wrong answer in 24 seeds. Its estimate is now ten
times too high, which restores the late decision, and both are caught again. The progress test expected 64 relay tasks, and now takes the count from the plan, which has 48.
