# One 403 to a waiting reader failed another client's query

**Found by** the model that tested histories, HIS9.

**Cause.** `coldq result` supervises a query's roots while it waits. A supervisor took a rejected LIST of heartbeats for a failure of the query, which the reader then committed. A rejected Invoke call was exempt already.

**Fix.** A reader repeats that LIST every 2 s, and keeps waiting for the outcome. The query's own client and workers still fail it.

**Test.** `reader_whose_listings_are_rejected_does_not_fail_the_query` in the simulation.

**Open (FXB3).** An independent model tester of the fix found that a reader whose LISTs keep failing now stops the query for its cost instead, if `--max-cost` is below 15 s of all planned workers.
That is the cause of HIS8: without a census a client charges all planned workers. `test_reader_without_listings_does_not_stop_a_query_below_its_cost_limit` is its expected failure.
