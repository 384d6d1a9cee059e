# A checkpoint used up the space that was preallocated for deletions

**Found by** `test_objects_are_deleted_on_a_disk_without_a_free_byte`, which failed now and then on a busy machine.

**Symptom.** Another program filled a disk of 1 GiB just after a load of small objects. Deletions then failed until it freed space: in 2 of 6 runs that recorded the files' sizes.

**Cause.** redb keeps up to half of its cache as unwritten pages, here 12 MiB for each replica, and a node preallocated only 10 MiB on that disk.
In a failed run, each `state.redb` grew by 10 to 11 MiB at the next checkpoint, and no preallocated file was left before the first deletion.

**Fix.** The cache is at most three quarters of the preallocated space. That is the ratio that it had on disks of 3,200 MiB or more, where nothing changes. Afterwards 16 of 16 runs passed, although only two of them had a checkpoint before the deletion.
With a pause of 6 s before the deletion, both builds passed 6 of 6, but a node had 6 to 13 of its 16 files left before the fix, and 14 to 16 after it. In the unit test, a checkpoint added 12.6 MB before, and adds under 3.2 MB now.

| Rejected | Why |
|---|---|
| Preallocate more | [16 MiB](../store-full-disks.md#enospc) already made loads fail on a small disk |
| A smaller cache on every disk, enough for three busy groups | Its cost in speed was not measured |

**Cost.** A replica's cache is 3 to 24 MiB on a disk under 3,200 MiB. The effect on speed was not measured.

**Still open.** Three busy groups of one node can have unwritten pages of nine eighths of its preallocated space.

**Test.** `checkpoint_leaves_a_part_of_the_preallocated_space`.
