# A write deleted the committed files of another that had the same directory

**Found by** the models that tested clients (CLI1) and AWS assumptions (AWS1).

**Symptom.** Two forked processes drew the same write directory. The second `INSERT` failed, blamed `gc`, and deleted the first one's files.

**Cause.** Apart from the shared random state, a client took the directory for its own. It deleted every other file while its record's PUT was still
in flight, and the whole directory after any failure, or after inserting no rows.

**Fix.** The record decides who owns the directory, and names its query. A client deletes files only while the record is its own or empty; a failed write first
creates an empty one. The record is deleted last. A writer lists its files after creating the record, so it also notices that another's cleanup came first.
See [cleanup-evidence.md](../cleanup-evidence.md).

**Cost.** The LIST of a write now follows the record's PUT instead of running beside it: one more round trip, and no more requests. Its failure now fails the write.
Discarding a write that has files takes two more requests.

**Test.** `tests/catalog/test_shared_write_directory.py`.
