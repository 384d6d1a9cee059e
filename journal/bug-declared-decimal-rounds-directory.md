# A declared decimal rounded a directory value

**Found.** By an independent model tester of the operator's tools. With `--type 'strike=DECIMAL(5,1)'`, `strike=2.25/` was read as 2.3.

**Cause.** Arrow's cast from text to a decimal rounds.

**Fix.** The text is parsed with 38 decimal places, and then converted like a stored value, which fails if it would round.

**Cost.** A second cast for each such value. `hive_types` follows the same rule. A table with such a directory needs a wider `--type`.

**Test.** `tests/test_declared_and_directory_types.py`.
