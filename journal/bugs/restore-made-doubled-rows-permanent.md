# `table restore` made doubled rows permanent

**Found by** the model that tested the fixes of refresh and restore, FXC2 and FXC3. Both came from the fix of OPS3.

**Symptom.** The restore that a warning of `table promote` prescribes promoted the part again: 21 rows for 11. A restore that undid a `DELETE` of another day promoted two
deliveries, of which the vendor had deleted one: 20 rows for 10. No later refresh removed them.

**Cause.** The restore took every missing source for one that the user had deleted after a promotion. The vendor may have replaced it instead.

**Fix.** `versions/orphaned_parts.rs` leaves a source alone that a part of the latest version has too. Otherwise it promotes the part only if no existing file has the ETag of
a deleted source or overlaps it. If one does, the part stays, and a stored `--missing-files drop` ends, so the next refresh asks.

Options that were not taken:

- **Never promote.** A job that passes `--missing-files drop` each night would lose the only copy of a promoted day. And a refresh never asks about an overwritten source.
- **Refuse, as `table promote` does.** Then nothing undoes a wrong promotion.
- **Compare only directories, as the warning does.** In a flat table every other day would count as a replacement.

**Cost.** The restore lists the table's URL. If a source is missing, it also reads the latest state, and the footers of new files in that directory. A promoted day of which the
user deleted only some files needs `table promote` again after a restore to an earlier version, and an explicit `--missing-files drop` before that removes their rows.

**Test.** `tests/catalog/test_table_restore.py`: `test_restore_leaves_both_choices_if_a_deleted_source_may_have_been_reissued` and
`test_restore_leaves_a_pending_change_of_a_source_to_the_refresh`.
