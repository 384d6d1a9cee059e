# `gc` overlooked the running queries of an attached catalog

**Found by** an earlier model tester (K3), and reproduced by the model that tested the operator's tools.

**Symptom.** With an attached catalog's URL as `COLDQ_URL`, `gc --version-retention` deleted files that a running query read.
So did `gc --catalog` with the `COLDQ_URL` of another installation.

**Cause.** It looked for running queries only under its own `COLDQ_URL`, and nothing in the catalog named another.

**Fix.** A version that is committed through `ATTACH` or `--catalog` names the client's `COLDQ_URL`. `gc` consults its own, the catalog's own, and each one that a version with
remaining files names. It fails rather than delete if one cannot be read. The name is ignored in a copy, which must read nothing of its source.

**Cost.** Two optional fields in the version record, which 75d8752 ignores. A run that has files to delete reads the retained records twice.
An installation that has only ever read the catalog stays unknown to the others.

**Tests.** `tests/catalog/test_garbage_collection.py::test_running_query_keeps_the_files_of_its_attached_version` and the test after it.
