# A full disk stopped the stand-in store for good

**Found by** the model that tested the store (STO3 to STO6, STO9), and a `table optimize` of a real day on eight machines (K30).
[The design](../store-full-disks.md) has the options that were rejected.

| ID | Symptom | Cause | Fix |
|---|---|---|---|
| STO3 | After a query had filled the disk, `cancel`, `gc` and every query got 507 | Scratch is deleted after the outcome, whose PUT was refused | Small conditional writes may use the reserve. `gc` deletes an overdue query's scratch even without an outcome |
| STO4 | Index followers filled their disks and exited | Only the leader checked its reserve, and ENOSPC was fatal | The quorum's space decides. A write waits for space, and a replica whose sync fails is opened again |
| STO5 | A returning index node exited on a half-empty disk | A snapshot needed three copies of the state | Only the rows that differ are stored and written |
| STO6 | PUTs got 507 after all small objects were deleted | Nothing shrank the database or the retained log | Both shrink while space is scarce |
| STO9 | Recoding filled the other disks while two were full, and never finished | It continued with the next block, and a full node refused a file that it already had | A pass ends at the first such block. A full node that verifies its file counts as written |
| K30 | Spill files took the store's disk down to 6 MiB, and tasks repeated until the timeout | The launcher limited only each worker, and 507 counted as transient | The launcher ends a spilling worker below 192 MiB free. After 10 to 15 s of 507 the query fails |

Why the index lost its leaders in K30's run is still unknown: STO4 and slow syncs both cause that.

**Tests.** `tests/stand_ins/test_full_disks.py`, whose tests with a tmpfs or `strace` are marked slow; `one_full_index_node_of_three_stops_no_write_and_catches_up_once_it_has_space`;
`installed_rows_equal_the_snapshot_whatever_the_follower_had`.

Three tests changed their waits. The expected failures of STO4 and STO9 watched for 60 and 120 s; they now try 40 directories, and wait for five failed passes.
`object_survives_the_loss_of_the_new_files_of_an_unfinished_recoding` waited for incomplete successors of all three blocks, which was STO9. It now waits for that of the first.
