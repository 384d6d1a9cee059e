# A large `DELETE` outlasted its timeout

- Found by: the model that reviewed the code's design, and the one that tested limits, LIM2.
- Symptom: deleting 800 million rows from 16 partly deleted files with `--timeout 8s` ran for 55 s, and then failed.
- Cause: the client converted each position to a row number of its file, in a step that no deadline interrupts.
- Fix: it converts runs of positions. Their number is bounded by the limit of 64 MiB on a statement's bitmaps, and no longer by the rows. The same statement then committed within its timeout.
- Cost: none. A selection of hundreds of millions of scattered rows still has that many runs, and the step still cannot be interrupted. That case was not measured.
- Test: `deleting_a_long_run_takes_no_time_for_each_row` in `coldq-catalog`, which deletes 10^11 rows.
