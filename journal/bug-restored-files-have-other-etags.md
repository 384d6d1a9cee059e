# Written tables were unreadable after a byte-identical restore

**Found.** By an independent model tester of the operator's tools. The restored files had other ETags, and no command
pinned them again.

**Cause.** A refresh copied the entries of written files without looking at the objects, and skipped the tables from
`CREATE TABLE`.

**Fix.** A refresh covers those tables too. It lists `catalog/data/` once, and pins a file's new ETag if its size and
the row groups of its footer match the manifest. Otherwise it fails and names the file.

**Test.** `tests/test_copied_catalog.py`, and `test_refresh_refuses_another_object_in_place_of_a_written_file` in
`tests/test_table_refresh.py`.
