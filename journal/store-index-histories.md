# Telling index histories apart

## Problem

Raft orders logs by term and index, and assumes that a group has one history. Starting a backup, restoring all nodes and
`accept-index-loss` each fork it. Both branches then counted the same terms, so one node's directory from the other branch could win an
election: [200 confirmed objects vanished](bugs/abandoned-index-history-replaced-the-group.md).

**Invariant.** Two replicas exchange Raft messages only if no log of the group could win an election against an entry that it lacks
and that another replica has applied, or that two hold.

## Naming a history

| Option | Verdict |
|---|---|
| Terms from the clock (42e2c352) | Undone. The history that was started last always won: 9 of 9 runs lost the live group |
| A random founding ID | Finds another cloud, but a restored copy shares it |
| A log entry with a random ID from each leader | Two different entries can still have one log ID, which breaks Raft's log matching |
| A random jump of the term when all replicas restart | Needs a rule for "all restart", and a late jump deposes the first leader |
| Each election adds a random 1 to 2^32 to the term | Chosen. It is one method of the term's type, and the log's encoding stays |

A log ID is then unique across histories. The state machine keeps each leader's first log ID, about 25 bytes, so a replica can say
whether its history contains an entry even after a purge. A term above 2^32 used to mean an accepted loss; that is now a row.

The database knows commits only up to its checkpoint, every 5 s, and a cloud that runs one query has none. So each transaction also
writes its last log ID to a file without a sync.

## Who gives way

A conflict proves two histories, but not which one the operator means.

| Evidence | Action |
|---|---|
| Both peers have applied entries that the replica lacks, they agree, and [one has been running](bugs/stopped-index-followed-another-history.md) | It moves aside and is rebuilt |
| Both peers are running and caught up, and neither has its applied entry or has seen its last term | The same. This finds the fork of an idle group, whose log only extends theirs |
| Any other conflict | The starting replicas wait, and name the nodes. `accept-index-loss` refuses too |

Drafts that were wrong, found by working through cases before any ran:

- "Two logs that share an entry outvote the third." A deposed leader's uncommitted entry and a fork that committed it would discard the only
  replica with the confirmed writes. Such a pair now only blocks.
- "A running replica always wins." A paused node that returns after an accepted loss is running too.
- Two empty replicas, or one that skipped its recovery, counted as caught up, and would have discarded the only copy.
- A node that was absent from an accepted loss was compared at once. Before the first new commit its log only extends the group's, so it
  passed, and could then win with a higher term. It now stays excluded until that commit.

## What no reader could tell apart

- A stopped cluster that has written nothing since the backup, and gets one directory of a fork: the disks equal those of a fork in which two nodes were restored from that
  backup. Raft would replace no entry, so [the store nodes' record of leaders](bugs/stopped-index-followed-another-history.md) decides.
- Two directories of another history in a stopped cluster look like one foreign directory in that history. The third replica is kept in `group-N.discarded`.
- Forks in which both branches ran only on builds with consecutive terms can have equal log IDs.
- One history can look like two. A leader of term 2 has uncommitted entries. A leader of term 3 crashes before it replicates its first entry. The first is elected again,
  and crashes after it has sent only its old entries. Two replicas then hold entries that the third may replace. If the third directory is from a fork, and replaced that of a leader
  that had confirmed those entries, the terms are the same. So the restarted replicas wait. The model missed this, because it replicates whole logs. [The entries tell them apart](bugs/one-index-history-looked-like-two.md).

## Evidence

- A model with whole logs: 5,000 seeds of old and empty copies gave no conflict, and 20,000 with a fork never lost an applied entry or discarded a live replica.
- `crates/coldq-store/tests/cluster/index_histories.rs` runs random backups, forks, restores and accepted losses on real processes, and compares the listing with a model after each step.
- Two clusters that 75e2dba and e11a78a had written were upgraded under load, and then had 270 kills, pauses, wipes and old disks. None reported another history, and all 18,178 confirmed keys were listed.

## What an operator sees, at 1bd77706

To restore the index, stop all index nodes, replace all their directories, and start them. That forks its history, as do starting a
backup elsewhere and accepting a loss. Replicas compare their histories before they work together, and one that both peers
contradict is rebuilt. Without such a majority the restarted replicas wait, and errors and `index_recovery_waits` say:

```
index group 1 has different histories on x:9400 and z:9400. Restart each node whose history is to be abandoned without its directory `group-1`
```

A stopped cluster follows the other history if two of a group's three directories come from it, or if one does and the group has
committed nothing since the fork. Two branches that both ran only under format version 2 may not be told apart.
Successive leaders that each crash before their first commit can also cause that message. Abandon the single node that it names.
Blocks that were recoded after the backup give an error until the next recoding.
