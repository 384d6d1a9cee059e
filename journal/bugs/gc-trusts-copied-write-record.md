# `gc` deleted a table's files because a copied record omitted them

**Found by** the model that tested the operator's tools, OPS7.

**Symptom.** A backup that was taken during a write got an empty `write.json` from its own `gc`. After it was copied over the source, plain `gc` there deleted the confirmed write's files.

**Cause.** A file that the record omitted was deleted at once, and no version was read.

**Fix.** The record only selects candidates. No file is deleted that a version with remaining files names. A directory with an empty record is treated like any
uncommitted write: it waits a day, is marked as abandoned, and stays if a copy has replaced a confirmed version.

**Cost.** A run that finds a file of a losing attempt reads the retained versions. A file that arrives after an empty record stays for a day.

**Test.** `tests/catalog/test_garbage_collection.py::test_file_that_a_version_names_survives_a_record_that_omits_it`.
