# Reservations for writers that starve

## Problem

A commit creates the next version's key, so an attempt wins only if nobody commits during it. A client with 200 ms more latency timed out beside five commits a second to another table.
A large refresh and a `DELETE` lost each attempt to insertions into their table. See [the bugs](bugs/slow-writers-starved.md).

## Design

A writer that keeps losing stores an empty object `versions/0-reserved-SCOPE-LEASE-ID`. Each load lists that prefix already, so writers without a conflict send no further request.
Writers may already delete keys that start with `0-`, and earlier releases ignore the name, so neither the policies nor the format change. Those releases do not wait.

The scope is a mask of 63 hashed names, or all commits. Writers without a reservation poll until none covers their change. Holders never wait: they cannot deadlock, and each conflict among them ends one.
A lease ends by the listed modification time, or by the waiter's own timer, so a wrong clock costs one lease at most. The conditional create alone still decides each commit.

## Options that were not built

| Option | Why not |
|---|---|
| Skip the backoff after several conflicts | An attempt that is longer than the gaps between commits still never wins |
| A queue in the order of arrival | Each commit would wait for its successor's poll, and a lost writer would stop all others |
| A version sequence for each table | Transactions, views and `--dataset-version` need one order |
| Apply concurrent insertions to a finished refresh | It must check their files against its new columns, and helps neither `DELETE` nor a distant client |

## Cost

40 processes each insert one row into one table with `coldq query`, under `standard`, on one shared machine of 32 cores with a load average of 200 to 280. Release builds ran alternately, three times. No insertion failed or was lost.

| Build | p50 (s) | Slowest (s) | Reported dollars per million |
|---|---|---|---|
| ec86c2ed | 4.0 to 4.6 | 7.4 to 8.9 | 140 to 154 |
| With reservations | 4.6 to 4.9 | 9.6 to 12.3 | 167 to 172 |

So a burst of equal writers, which needs no fairness, is slower. The threshold of three conflicts is not tuned.
A killed holder delays other writers for its lease, which is at most a minute, and never for more than half of a writer's remaining timeout.
