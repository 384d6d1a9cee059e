# Four faults of `gc` and of a stand-in's first start

**Found by** the model that tested upgrades and the operator's tools, UPG4, UPG5, UPG6 and UPG8.

| ID | Symptom | Cause | Fix | Test |
|---|---|---|---|---|
| UPG8 | If the first start after the upgrade had another cloud's index, the store nodes deleted their blocks, so the right backup could not restore the objects | The previous release's marker names no index, and the first index was taken for the owner | That index owns the disk's blocks only if it knows one that was there at the node's start. Block IDs are random | `index_of_another_cloud_sweeps_no_blocks_of_a_disk_with_the_previous_releases_markers` |
| UPG4 | `table add` took a saved result, and `gc --result-retention` deleted the table's files | Only patterns were checked, since a query may read a result by its URL | `table add` refuses it, and names `CREATE TABLE ... AS` | `test_saved_result_cannot_become_a_table` |
| UPG5 | With one store node two days ahead, `gc` deleted the files of an open transaction, whose `COMMIT` failed | A write's age came from the store's clock alone. So did that of a `COPY`'s staged files | The client's clock must agree within an hour, as for retentions | `test_one_wrong_clock_in_the_store_deletes_no_files_of_a_running_write` |
| UPG6 | A full disk in the first `cloud up` left an empty `cluster-secret`, which failed every later start | The file was written in place | It is linked to its name once it is complete | `test_start_that_cannot_write_its_secret_does_not_block_the_next` |

The first fix of UPG8 accepted any known block. The model that tested it (FXO3) uploaded during the start, and lost objects again. That is a race, so its test checks the list of blocks.

The model that tested the store afterwards (COR1) lost all 9 objects in the same way on disks of 75e2dba, which wrote no marker. Only an empty marker was taken for an unknown owner.
A damaged one now is too, and a disk with blocks but no marker directory gets empty markers at its start. Treating every missing marker so was rejected: a new node that restarts before it has recorded its index would keep its garbage.
The test is `blocks_have_no_owner_without_the_marker_directory_or_with_a_damaged_marker`.

The model that tested that fix (FXU3) lost them once more: 75d8752 had opened the disks while the index was down, and left an empty marker directory.
Now a file of its own, `founded-groups.upgraded`, records that the empty markers were given. The test is `blocks_have_no_owner_if_an_earlier_release_left_the_marker_directory_empty`.

A node that could not create that file on a full disk then exited (FXX1, by the model that tested it). It now starts, and checks the markers again at its next start.
The test is `test_upgraded_node_starts_without_a_free_inode`.

**Open (FXX2, by the same model).** A node of 75e2dba needs a free block for its new `store-node.json`, and exits without one. It must not run before that record is stored, since the earlier release would misread its data. No fix was tried.

**Limits.** A disk that holds only garbage at the upgrade keeps it. A table that an earlier release added on a result still opens and refreshes, and the changelog says to copy it.
A write has no time from its client, so a clock that is a day *behind* where its files are stored still makes it look old. Its commit then fails, and says so.
