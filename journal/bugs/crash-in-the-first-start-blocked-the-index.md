# A crash in the first start blocked the index

- **Found by** the model that tested the operator's tools, ADM8.
- **Symptom.** After SIGKILL during the first `cloud up`, the directory never became ready. It had no data yet.
- **Cause.** redb sizes a new file and writes its magic number last. A replica took such a file for damage and discarded it, and a replica with discarded files may not found its group.
- **Fix.** The database is created under another name, and renamed. Treating a damaged file beside an empty log as new was rejected without a trial, since the log may be what was lost.
- **Cost.** A few more syncs when a replica is created.
- **Test.** `database_file_is_absent_until_it_has_its_magic_number` in `crates/coldq-store/src/index/storage_tests.rs`.
