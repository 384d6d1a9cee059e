# A one-column CSV output lost its NULL rows when read back

**Found.** By an independent model tester of the clients. `--table` read 8,447 of the 12,093 rows that `--output` wrote.

**Cause.** A sole NULL was an empty line, which the reader skips.

**Fix.** It is written as `""`. The cost: one-column output does not distinguish NULL from an empty string.

**Test.** `tests/client/test_csv_round_trip.py`.
