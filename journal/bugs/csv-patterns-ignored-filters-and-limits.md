# CSV patterns ignored filters and limits, and failed for empty or archived files

- Found by: the model that tested input files, FIL5 to FIL8.
- Symptom: `WHERE date = ..` read all days. `LIMIT 10` of 128 GB was priced as a whole scan, and refused. An archived file failed after the launch, and a file of zero bytes failed its pattern.
- Cause: the provider ignored filters and limits, only Parquet scans were checked for archived files, and each file needed a header.
- Fix: a filter on only directory columns is evaluated once for each file. It also stays above the scan, so one that fails for some file just excludes nothing.
  Under a limit that takes at most 64 requests, the scan has at most 16 tasks, and is priced by what each fetches first. All files stay in the plan, since their row counts are unknown.
  Archived files are left out of the sample, and refused if the scan has them. A file without text has no rows, unless `trailer` is set or it is a compressed file of zero bytes.
- The sample is read before the filters are known, so a malformed file in it still failed a query that excluded it. If a pattern has directory columns and inference fails, each sampled file that cannot be decoded or split into rows is now left out, unless most are.
  The first fix also left out files with ambiguous values. The model that tested it showed that a remaining file without rows then made such dates text, with a wrong `max` (FXN1).
  A scan that has such a file fails with its error before the launch. Errors of the store are not deferred, since they must not change the inferred types. Files that only conflict with each other still fail.
- Cost: a file that was cut to zero bytes is no longer detected without `trailer`, like one that was cut after any row.
- Tests: `tests/csv/test_csv_patterns.py`. The case of `test_read_csv.py` that expected an error for zero bytes now has a blank line.

The model that tested that repair found FXS4: if the only sampled file with values in a column was malformed, the column became `VARCHAR`, and `max` compared texts. Such a query fails again with that file's error.
The test is `test_malformed_file_that_alone_has_values_in_a_column_does_not_make_it_text`.
