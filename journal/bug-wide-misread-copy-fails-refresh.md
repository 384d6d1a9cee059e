# A wide format 2 copy with inserted rows failed every refresh

**Found.** By an independent model tester of the operator's tools, as a regression of bug-format-2-copy-keeps-misread-values.md. With over 1,000 columns
and a nested `INT96`, the refresh failed with a syntax error.

**Cause.** The join that finds the inserted rows had a condition for each column, which passed the limit on chained operators.

**Fix.** It compares the first 300 columns that are not nested. The preceding check uses the same columns, so the copy stays if they do not tell the inserted rows from the others.

**Test.** `tests/test_wide_misread_copy.py`.
