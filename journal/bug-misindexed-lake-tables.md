# Lake tables of catalog format 2 kept their wrong rows

**Found.** By the model that fixed the indexing of lake tables, and by an independent model tester of the upgrade. Until a
refresh, such a table returned a dropped column, NULL for a nested partition value, or the rows from before a migration.

**Cause.** The record does not show these defects, and queries read no log.

**Fix.** A query resolves the log of a format 2 table as a refresh would, and fails if the refresh would. If the table has a name
mapping or nested partition values, it also reads the manifests' file indexes, and fails if format 2 read one differently.
The cost, until the refresh, is a listing and the log's reads in every query, and a refusal if the log became ambiguous only later.

A pinned Delta Lake version that format 2 indexed after its first commits had expired still lacks their rows. Its log is the
same as that of a version that was indexed whole before, and that one must stay readable. Its refresh fails. Comparing the
record's files with the remaining commits could narrow that down, and was not tried (`tests/known_issues/test_table_file_issues.py`).

**Test.** `tests/test_misindexed_tables.py`.
