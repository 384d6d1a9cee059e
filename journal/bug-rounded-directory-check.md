# The check for rounded directory values misjudged earlier versions

- Found by: an independent model tester of the table fixes.
- Symptom: `k=0.777/` was read as 0.78 if an earlier directory had been no partition. An upgraded table with a rounded directory could not get a larger precision.
  An overflow was told to declare a larger scale.
- Cause: a column counted as already rounded if its previous type was equal, whether or not it was a partition.
- Fix: the previous column must be a partition with the same scale. The error names the precision too.
- Tests: the last two of `tests/test_declared_and_directory_types.py`, and `test_table_with_a_rounded_directory_accepts_a_larger_precision`.
- Open: another independent model tester showed that a deleted directory which overflows a smaller precision counts as rounded, so `k=0.777/` is then accepted.
  Requiring that the precision does not shrink should fix it, but was not tried. The expected failure is `tests/known_issues/test_decimal_directories.py`.
