# `table restore` undid a promotion whose sources were gone

**Found by** the model that tested the operator's tools, OPS3 and OPR8.

**Symptom.** After a restore to the version before `table promote`, the next refresh dropped the part, because its source was overwritten, or deleted under a stored
`--missing-files drop`. `gc` then deleted the only copy of the rows.

**Cause.** The restore probed only the files that queries read. It so committed a state that the store contradicted, and the refresh read that as a change by the vendor.

**Fix.** The restore lists the sources, promotes each part with a deleted or overwritten one, and says so. That was [too much](restore-made-doubled-rows-permanent.md) at first. A table of an earlier format is converted for that.
A restore also counts as a listing now, so a slower refresh lists again instead of undoing it (OPR8).

**Cost.** A restore of a sorted table reads its state and lists its sources. A file at an overwritten key needs `--accept` or `--retire` at the next refresh.

**Test.** `tests/catalog/test_table_restore.py::test_restore_promotes_the_parts_whose_sources_are_gone` and `test_refresh_with_an_earlier_listing_does_not_undo_a_restore`.
