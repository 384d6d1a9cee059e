# A stored column was taken for the deletion bitmap

- Found by: the model that tested writes, WRI4.
- Symptom: with a stored column `__coldq_is_deleted`, `DELETE FROM t WHERE __coldq_is_deleted` removed all rows, and `SELECT` found none.
- Cause: the binder and the scan know the four virtual columns by their field names, which a file can also have.
- Fix: a table's schema spells such a stored name in another letter case, and the binder restores it. Files match columns without regard to case, so nothing else changed.
  Refusing the names would have made existing tables unreadable.
- Cost: none. A stored column that is spelled exactly like the escaped name is shown in lowercase.
- Test: `test_stored_column_may_have_the_internal_name_of_a_virtual_one` in `tests/writes/test_rows_that_stay.py`.
