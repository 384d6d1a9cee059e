# Two kinds of format 2 copies are not repaired

- Found by: an independent model tester of the table fixes.
- Symptom: a UUID in a `BLOB` column keeps 36 bytes if an inserted row has the same sort key. A column stays, as NULL, after the only original with it is overwritten.
- Cause, from reading: no reading of `describe_misread_column` gives the UUID's text, and approximate sources give each original the copy's layout.
- Fix: open; none was tried, for lack of time. Reading a flat UUID as text if `is_read_as_format_2`, and taking the layouts from `TableHistory::find_files`, may fix them.
- Test: none. Both need a new fixture from e11a78a.
