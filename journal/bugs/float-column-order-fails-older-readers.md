# Older readers could not open a written file with a float column

- Found by: the models that tested files (FIL4) and the AWS interfaces (AWS6).
- Symptom: Polars 1.41 and DataFusion 50 failed on the footer of every export, result file and `--output` file with a float. PyArrow ignored its float statistics.
- Cause: `parquet` 60 declares `IEEE_754_TOTAL_ORDER`, and has no option for it.
- Fix: all writers, the generator included, end a file with one function. It changes each column order in the encoded footer to `TYPE_ORDER`.
  Under that order some readers take the bounds to cover NaN, so a chunk with NaN loses its bounds and its column index.
- Cost: coldq cannot prune such a chunk of a written table by that column. Before, it could use the minimum, and the pages without NaN.
- Test: `tests/exports/test_other_readers.py`, with today's readers and those of early 2025.
  PyArrow 19.0.0 fails on the level histograms, which 19.0.1 accepts. Polars 1.21 cannot read a list of UUIDs, also in a file of DuckDB.
  DataFusion 45 fails on a filter of an export, since it rejects one valid encoding of the page index's Booleans; 46 accepts it.
- Regression, found by the model that tested this fix (FXL1): DataFusion 50 took the bounds of the other row groups for the file's, and silently missed rows. A column with NaN now has no bounds in the whole file,
  so coldq cannot prune that file by it. Test: `test_column_with_nan_lacks_its_bounds_in_every_row_group`.
