# `gc` missed the leases of running backups

**Found by** the model that tested the operator's tools. In both cases the backup script exited with 0, and versions of the copy lacked files.

| ID | Trigger | Cause | Fix |
|---|---|---|---|
| ADM2 | A catalog under `users/alice` was written and collected with that URL as `COLDQ_URL` | Only installations that had used the catalog were asked for a lease | Each enclosing prefix is asked too |
| ADM3 | The store node that answered `gc` was over seven days ahead | The lease was aged by the store's clock alone | The clients' clocks must confirm its age. The script stores the Unix time in the lease, which covers a node that stamped it too early |

**Cost.** One listing for each directory above the catalog, in a `gc` that has versions to delete. A listing that is denied counts as no lease, since credentials for one prefix must still be able to collect it.

**Tests.** `test_backup_lease_of_an_enclosing_url_defers_deletion` and the next in `tests/catalog/test_garbage_collection.py`.
