# A CSV time range was read as a timestamp with an offset

- Found by: an independent model tester of the clients.
- Symptom: `2026-01-15 09:30-16:00` became 2026-01-16 01:30 UTC.
- Cause: the pattern of a zoned timestamp accepted any two digits as the offset's hours.
- Fix: an offset has at most 14 hours. A range that ends earlier is a valid timestamp, and is still read as one.
- Test: the suffixes `-16:00` and ` -16:00` in `tests/client/test_csv_ambiguity.py`.
- Open, without a test: the same tester showed that a timestamp with a suffix that has an `a` or `p`, or two to five capitals, is refused as ambiguous,
  as is a regional date with ` GMT`. No fix was tried.
  Another tester showed that the offset `+05:99` is accepted.
