# Open faults of full disks, client links, clocks and waves

No fix has been attempted for these bugs. None loses data or gives a wrong answer. They were found by the models that tested
the store (STO), histories (HIS) and the core under faults (COR), and the causes are theirs. Each has a strict expected
failure in `tests/known_issues/`. Those marked *slow* need root, `strace` or idle cores, so the default run omits them.

| ID | Symptom | Cause | Test file |
|---|---|---|---|
| STO3 | After a query has filled the disk, `gc` and all later queries fail | Scratch is deleted only after an outcome, whose PUT gets 507 | `test_full_disk_issues.py` |
| STO4 | Index followers fill their disks and exit | Only the leader checks its reserve | the same |
| STO5 | A returning index node exits with ENOSPC on a half-empty disk | The old rows, the snapshot and the new rows exist at once | the same, *slow* |
| STO6 | PUTs get 507 after all small objects are deleted | Nothing compacts the index's database | the same, *slow* |
| STO9 | Recoding fills the other disks while two are full | It keeps every incomplete successor, and continues | `test_full_disk_issues.py` |
| STO8 | A conflict's message names all three index nodes | It names each node whose loss would end the conflict | `test_index_conflict_issues.py`, *slow* |

The default tests of STO3, STO4 and STO9 stand in for a full disk with `--min-free-mib`. Those of STO4 and STO9 therefore
show the writes that fill a disk, and not the exit or the 507 that follows.
