# `EXISTS` on a wide band listed all pairs

- Found by: the model that tested analysts' use, ANA9 and ANA11. Both are regressions for strings and for decimals above 18 digits, which had no band index in 75d8752.
- Symptom: `EXISTS` with a wide band of strings, notionals, prices or times timed out after 20 s on a few million trades.
- Cause: the band join enumerated and filtered every pair, although one match decides a row.
- Fix, if the probe rows are emitted: each gives its pairs in rounds of 1, 4, 16 and so on, and a matched row leaves before the next round.
  If the build rows are emitted, the index skips the entries of matched rows, with path compression.
- Failed: the rounds alone. They fixed the finder's first case, but the planner prefers to index the points, which are often the emitted rows.
- Measured, in the workers' CPU seconds, from single runs of the finder's scripts on a loaded machine: strings 0.3, notionals 2.3, prices 1.3, times 1.8.
- Cost: on narrow bands of 5 million points and 100,000 intervals, two runs each took 1.3 against 1.0 to 1.3 for integers, 2.3 to 2.4 against 2.3 to 2.5 for strings, and 2.3 to 3.1 against 2.3 to 2.8 if a filter rejects nearly all pairs.
- Checked: 210 random `EXISTS` queries on bands equal DuckDB's.
- Tests: `test_exists_on_a_wide_band_finishes` and the one after it in `tests/joins/test_band_forms.py`.
- Not changed: a band of strings with a key is still a hash join ([FXP8](estimates-chose-quadratic-joins.md)). The index would no longer test all its candidates, but that plan was not measured.
- Open (FXV5, by the model that tested this fix): a row that never matches, as a short interval or a NULL under `<>`, is still visited for each probe row in its band. 079effeb times out there too. No fix was tried.
