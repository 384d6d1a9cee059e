# What a cleanup must know before it deletes

## Problem

Testers found five ways in which a cleanup deleted needed files. Each time it had trusted one fact: that a random name is unique, that a write's record is
the writer's, that no file returns, that `COLDQ_URL` has all running queries, or that no backup runs. The options below were compared by reasoning and by request counts, not timed.

## A client's own directory

| Option | Why not, or why |
|---|---|
| Read the versions before deleting | A failed statement has at most 2 s for its cleanup, and the history can have thousands of versions. It also misses a write that is about to commit |
| A writer's ID in each file name | The first guess. It is only a longer random name, from the same source |
| Claim the directory before the query | One more PUT for every write, and an object for each that fails while planning |
| Keep an empty record after each failed write | Safe, but those records could never be deleted |
| **The record is a lock; a writer lists its files after taking it** | Chosen. It has no more requests on the path of a success, but one more round trip |

Comparing the file lists of two records was not enough. The client itself names the file of an empty table, so that name collides together with the directory. The record now has the query's ID.

## Stopping an earlier release

75e2dba expires the range from its first marker to a version that it chooses by age, and lowers the end to the version of any running query.

| Option | Why not, or why |
|---|---|
| An additional, very high marker | The first guess. It fails to load that version, unless a running query lowers the end again |
| Only a very high marker, stored before the conversion | If the commit then fails, its plain `gc` compares the writes with an empty range of versions, and deletes all of them |
| **Only the number of a committed version of format 4** | Chosen. Every range is empty or starts with a record that it cannot decode. 75d8752 stays safe too, since it reads all unexpired versions anyway |

This release then needs its own position, `retained/files-N`. That is stored first, so a reader that still holds a version of format 3 does not take the barrier for an expiry.

## Backups

A `coldq backup` command would be a new feature, so the backup remains a script for any S3 client.

| Option | Why not, or why |
|---|---|
| Keep more heads, or delete them by age | The first guess for the failing copy. A commit cannot know when a backup has listed, so any deletion can hit one |
| Leave the heads out | A shorter backup that is copied over a longer history could then go unnoticed |
| Copy the files, the versions, and the files again | An interruption of the last step still leaves versions without files |
| Rename the directories, so that key order is safe | It changes every stored path and policy, and a parallel copy keeps no order |
| **Stage the versions locally, and hold a lease** | Chosen |

`gc` looks for the lease after it has committed the expiry. If it finds none, any later backup copies that commit, and needs none of the expired files. So neither side waits for the other.
