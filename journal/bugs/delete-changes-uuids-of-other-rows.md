# `DELETE` changed the UUIDs and zoned times of other rows

- Found by: the model that tested writes, WRI5.
- Symptom: one file stored a column as `UUID`, and the others as uppercase text. After that file's rows were deleted, the others read as uppercase, and `id = '...'` missed them. A zoned time became a plain one.
- Cause: only the layouts of the scan list gave a column these types.
- Fix: a record keeps each layout of a deleted file that decides such a type. A refresh takes them from the retired files, as it does the columns, and so does the validity of a part.
- The same mistake: the second query of a `DELETE` on a part read the sources as if none had text, so an uppercase UUID was selected only in the part, and the statement failed.
- Cost: a layout in the record. Where an earlier release has lost the type, the next refresh restores it.
- Test: `test_uuids_and_zoned_times_outlast_the_file_that_has_their_type` and `test_uuid_condition_finds_the_text_in_the_sources_of_a_part` in `tests/writes/test_rows_that_stay.py`.
