# A chain of ASOF joins overflowed in a filtered row

- **Found by** the model that tested the speed changes, SPD1. Its other 550 queries showed no wrong answer.
- **Symptom.** A second ASOF join on `x + 5 < b.time` fails with an overflow if `x` is the largest `BIGINT` in a row that a filter between the joins drops. One worker gives the answer.
- **Cause,** from reading: since b2bb417c, `Chain::append_join` accepts shifted times and applies the filters last. It refuses keys that can fail, but not such times. Joins in one direction that share a scan failed this way before.
- **Open.** No fix has been tried. The expected failure is `tests/known_issues/test_asof_chain_issues.py`.
