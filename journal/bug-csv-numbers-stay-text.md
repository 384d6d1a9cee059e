# A CSV column of numbers stays text

**Found.** By an independent model tester of the clients. `max` of `9.5, 100.25, 1000000000000000` is `9.5`.
Integers beyond `BIGINT` and a repeated header line have the same effect.

**Cause.** A `DOUBLE` takes integers of at most 15 digits, so that identifiers are not rounded. A repeated header is read as a row.

**Fix.** Open; none was tried. An exact `DECIMAL` would also change the type of long identifiers.

**Test.** `tests/known_issues/test_csv_issues.py`.
