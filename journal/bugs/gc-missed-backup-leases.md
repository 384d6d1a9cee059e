# `gc` missed the leases of running backups

**Found by** the model that tested the operator's tools. In both cases the backup script exited with 0, and versions of the copy lacked files.

| ID | Trigger | Cause | Fix |
|---|---|---|---|
| ADM2 | A catalog under `users/alice` was written and collected with that URL as `COLDQ_URL` | Only installations that had used the catalog were asked for a lease | Each enclosing prefix is asked too |
| ADM3 | The store node that answered `gc` was over seven days ahead | The lease was aged by the store's clock alone | The clients' clocks must confirm its age. The script stores the Unix time in the lease, which covers a node that stamped it too early |

**Cost.** One listing for each directory above the catalog, in a `gc` that has versions to delete.

**A denied listing** at first counted as no lease, so that credentials for one prefix could collect it, and ADM2 remained for them. Now such a `gc` deletes only the files of versions that had expired seven days ago:
a backup whose lease has not ended started later, and does not need them. That costs these credentials seven days of storage, and `gc` says how to avoid it.
The test required them to collect at once. It now requires that they keep the files on days 0 and 6, and collect on day 8.
Storing a lease in each nested catalog was rejected without a trial: it protects no backup by an earlier script, nor a catalog that is created during the backup.

**Tests.** `test_backup_lease_of_an_enclosing_url_defers_deletion` and the next in `tests/catalog/test_garbage_collection.py`.
