# `EXISTS` with a key and a second condition took quadratic time

**Found by** an independent model tester of splits.

**Symptom.** `EXISTS (FROM quotes q WHERE q.symbol = t.symbol AND q.venue <> t.venue)` timed out on 2 million quotes of 10
symbols.

**Cause.** A semi or anti join tested all pairs of a key, also for rows that already had a match.

**Fix.** `hash_join/existence.rs` lists only the pairs of undecided rows. Probe rows test the build rows of their key in
rounds of doubling length, in a shuffled order so that sorted input does not delay the first match. Build rows leave their
key's list once they match. A row without any match still tests every row of its key, unless the filter is one comparison.
Then `hash_join/extremes.rs` keeps only the inner rows with the least and the greatest operand of each key. That costs one
more pass over them, if some key has 64 build rows. Inner rows on the probe side wait for the last batch: with the extremes of
each batch, a join of 2 million rows on each side still exceeded 120 s on a loaded machine.

**Test.** `tests/test_join_conditions.py` and `tests/test_exists_comparisons.py`.
