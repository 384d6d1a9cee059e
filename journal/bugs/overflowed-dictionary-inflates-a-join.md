# An overflowed dictionary inflates the estimate of a join

**Found by** the model that tested limits, LIM3. A join of six tables of a million rows on a unique key was refused for an estimated $37.52. It takes 0.3 s.

**Cause.** A chunk's distinct count was estimated from its dictionary. Writers stop a dictionary at 1 MiB, so the key seemed to repeat about eight times, and each join multiplied that.

**Fix.** A chunk whose page statistics show a data page without the dictionary has no distinct count, and counts as diverse. Files that are indexed already keep their estimate until they are written or added again.

**Test.** `test_join_on_a_unique_key_has_a_small_estimate`.
