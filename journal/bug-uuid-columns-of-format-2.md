# UUID columns that catalog format 2 wrote are text (partly open)

- Found by: an independent model tester of the operator's tools.
- Symptom: in a table that commit e11a78a created or completely optimized, an uppercase UUID matches no row.
- Cause: that release wrote UUIDs as lowercase strings, and recorded no type.
- No fix is possible for a created table. Its files and its record are those of a `VARCHAR` column with the same texts, in which
  `'A0..'` must not equal `'a0..'`. DuckDB reads the same files as `VARCHAR` and also finds no row, as did the release that wrote them.
  Guessing the type from the values would change the answers for real text.
- Fix for an optimized table: its write record has only the keys and ETags of the originals, so `table refresh` reads the footer of the
  first original of the last such copy. If that has a UUID or a zoned time, the copy is dropped, and its originals give the column its
  type again. That costs one footer for each refresh of a table with such a copy and a text or time column, and the order of one copy
  until the next `table optimize`. Copies with inserted rows, or with a deleted or archived original, are kept and not examined.
- Upgrade: refresh an optimized table, and create a created one again from its source.
- Tests: `tests/test_optimized_uuid_upgrade.py`; expected to fail for a created table, `tests/known_issues/test_type_issues.py`.
