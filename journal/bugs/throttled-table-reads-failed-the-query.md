# Throttled reads of table files failed the query

**Found by** the review of the documented promises, K73.

**Cause.** Each 120 s of throttling used one of a task's nine attempts. Before the ninth, the time limit took the wait for computation, and said that the task did not fit.

**Fix.** An attempt of over a minute that ends with a throttled request does not count, and neither does such an interval of the time limit.

**Test.** `throttled_reads_of_table_files_are_repeated_until_the_deadline` in the simulation.
