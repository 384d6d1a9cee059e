# UUID columns that catalog format 2 wrote are text (open)

- Found by: an independent model tester of the operator's tools.
- Symptom: in a table that commit e11a78a created or completely optimized, an uppercase UUID matches no row.
- Cause: that release wrote UUIDs as lowercase strings, and recorded no type.
- No fix is possible for a created table. Its files and its record are those of a `VARCHAR` column with the same texts, in which
  `'A0..'` must not equal `'a0..'`. DuckDB reads the same files as `VARCHAR` and also finds no row, as did the release that wrote them.
  Guessing the type from the values would change the answers for real text.
- An optimized table's write record has only the keys and ETags of its originals. Where those still exist, a refresh could read their
  footers; that is not implemented.
- Upgrade: create the table again from its source. Remove an optimized table and add it again, if it has its originals and no inserted rows.
- Test, expected to fail: `tests/known_issues/test_type_issues.py`.
