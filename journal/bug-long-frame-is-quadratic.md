# A long frame over a partition beyond memory took quadratic time, or killed its worker

**Found by** an independent model tester of query plans.

**Symptom.** A rolling one-day sum over five days of one symbol took 2.3 s for 4 million rows, and timed out at 120 s for 12 million.
A frame of most of 3 million rows killed a 256 MB worker eight times.

**Cause.** For every batch, the evaluator copied the retained rows, computed their arguments and keys, and searched them for the end
of an incomplete frame. Nothing limited those rows.

**Fix.** Each step adds at least a sixteenth of the retained bytes, so it reads a row about 17 times in all. A step fails with
`Resources exhausted` if its estimated memory exceeds the worker's.

**Cost.** A frame needs a sixteenth more memory. The estimate is approximate. On a 256 MB worker it refuses some frames that
just fitted before: a month of 700,000 rows, and 430,000 rows of 110 bytes. A `FOLLOWING` frame of 1.3 or 1.45 million rows still kills
that worker, as `tests/known_issues/test_frame_issues.py` shows; a lower limit would refuse 2 million tied rows, which fit.

**Tests.** `long_frames_beyond_the_memory_limit_read_each_row_a_bounded_number_of_times` counts the reads, which were 288 for each row.
`tests/test_long_frames.py` checks the answers and the error.
