# CSV files were refused for a timestamp's suffix

- Found by: an independent model tester of the clients.
- Symptom: `2026-01-15T09:30:00Z.parquet`, the suffixes ` open` and ` EOD`, and `1/15/2026 9:30 GMT` were called ambiguous.
- Cause: each `a` or `p` in a suffix counted as AM or PM, any two to five capitals as a zone, and each letter after a regional date as one of these.
- Fix: AM, PM and zone names are matched as words. An abbreviation counts as a zone if it has the form of those in the tz database. A regional date may end in a name of UTC.
- Cost: timestamps with an informal zone name, such as ` NYC`, stay text instead of being refused. A column with several different suffixes is still refused as having several formats.
- Test: the cases with those suffixes in `tests/client/test_csv_ambiguity.py`, beside spellings of PM and of zones that are still refused.
