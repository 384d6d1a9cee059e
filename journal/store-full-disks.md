# Full disks in the stand-in store

## Problem

The store had one rule: below 256 MiB free, a store node refuses blocks and an index leader refuses PUTs. Five scripts with small tmpfs disks
[stopped it for good](bugs/full-disk-stopped-the-store.md). The rule refused the writes that precede a deletion, it ignored followers, ENOSPC ended a node,
and nothing returned the index's own space.

## Who may use the reserve

| Option | Verdict |
|---|---|
| The store recognizes outcome keys | Rejected: the engine uses only the S3 API, and the store knows no engine |
| Every small PUT | Rejected: a loader of small objects would take the reserve, and a plain PUT is promised a 507 |
| Bodies up to 16 KiB that use `If-None-Match: *` or replace an object, down to a quarter of the reserve | Chosen. Outcomes, versions and the note of a deleted result are such writes |

Small task commits qualify too, so the reserve can run out. `gc` then deletes the scratch of an overdue query first, and commits its timeout afterwards.
That is the one exception to "scratch is deleted after the outcome". It relies on workers stopping at the deadline.

A store node now counts the block itself and its running writes against the reserve. Before, 32 concurrent writes of 4 MiB per node could pass one check.

## Whose disk counts

| Option | Verdict |
|---|---|
| The leader's | The old rule. Followers filled their disks |
| Any replica's | Rejected: one machine's full disk would stop all writes, although its death stops none |
| The best quorum's | Chosen. A leader with less space than a follower passes the group on, and a lone full follower stops taking entries |

Followers report their level in each reply to a heartbeat. Polling them would leave a window after each restart, and costs requests.

## ENOSPC

redb refuses all further work after one failed write, and reopening a replica needs both peers. So a write that gets ENOSPC is repeated below redb and the log,
after the node has deleted one of 16 preallocated files. One large file would be lost at once to the program that fills the disk. The files have size 0 (`FALLOC_FL_KEEP_SIZE`),
so backups stay small. A failed sync cannot be repeated, because the kernel may have dropped its pages: the replica is opened again instead.

The first version preallocated 16 MiB per node. On a disk of 400 MiB with three index nodes, that took a third of the usable space, and a load that used to fit got 507. It is now a hundredth of the disk.

## Snapshots

A snapshot needed the old rows, the received file and the new rows at once. Discarding the old rows first would fit, but drops a copy of confirmed writes. Instead the follower compares each
received row with a view of its own, and stores only the key of an equal one. The installation changes only rows that differ, and punches holes in the file as it reads.
The leader still sends all rows.

## Returning space

Copying the rows to a new file needs space that a full disk lacks, and redb does not say which pages are free, so holes cannot be punched. `Database::compact` works in place,
but allows no reader. So it runs only while space is scarce, if a walk over a read view finds 4 MiB to gain, and for at most a fifth of the time.
The retained log, up to 40 MiB per group, is then cut to one segment too. Otherwise it alone could keep a small disk below the reserve.

## Costs

- An index node holds up to 32 MiB more, and calls `statvfs` ten times a second.
- The first writes of a new leader wait for the commit of its blank entry.
- While space is scarce, reads of a group wait for its leader's compaction, and a follower that lags by seconds gets a snapshot.
- The peer protocol changed, so all nodes restart together. The stored format did not.

## Evidence and limits

- Two runs of 170 and 220 s had eight clients put, delete and read small objects on three tmpfs disks of 450 MiB, while fillers took disks to 0, 30, 100 or 270 MiB and index nodes were killed.
  No node exited, each recovered within a second of the fillers' removal, and all of about 4,470 keys per run matched the clients' model.
- `optimize` with spills on disks with 560 MiB free took them down to 184 MiB, instead of 6, and failed with the launcher's message before its timeout.
- A node's own [checkpoint used up its preallocated space](bugs/checkpoint-used-up-the-preallocated-space.md) on a small disk. That is fixed for up to two busy groups.
  If three are busy, or another program takes each released file's space, the node still waits. `tests/known_issues/test_full_disk_issues.py` shows that wait without a race, by taking the preallocated space itself.
