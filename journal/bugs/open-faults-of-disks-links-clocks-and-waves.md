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
| HIS4 | `cancel`, `result` and `history` do not know a query that runs | The launch precedes the PUT of the record | the same |
| HIS8 | A waiting client stops a query at 37% of `--max-cost` | Without a census it charges all planned workers | the same |
| COR8 | `history` times out another client's new query | The client takes its time from one `Date` header | the same |
| COR2 | A query times out within a second | A worker commits the timeout by its own clock | `test_worker_fault_issues.py` |
| HIS11 | A slow worker computes all pieces of its failed helpers | It repeats a call only once three quarters of the pieces are done | the same, *slow* |
| COR4 | In waves, the cost omits the tasks of a crashed parent | Only the parent knows of a task call | `test_wave_issues.py` |
| COR6 | In waves, the cost omits the requests of running tasks | An open call is charged only its duration | the same |
| COR7 | A distant `cancel` records a fraction of the cost | The census does not fit the diagnosis's 500 ms | the same |
| COR5 | In waves, a task whose commit stalls is never repeated | Its lease is renewed without progress | the same, *slow* |

The default tests of STO3, STO4 and STO9 stand in for a full disk with `--min-free-mib`. Those of STO4 and STO9 therefore
show the writes that fill a disk, and not the exit or the 507 that follows.
