# One 403 to a waiting reader failed another client's query

**Found by** the model that tested histories, HIS9.

**Cause.** `coldq result` supervises a query's roots while it waits. A supervisor took a rejected LIST of heartbeats for a failure of the query, which the reader then committed. A rejected Invoke call was exempt already.

**Fix.** A reader repeats that LIST every 2 s, and keeps waiting for the outcome. The query's own client and workers still fail it.

**Test.** `reader_whose_listings_are_rejected_does_not_fail_the_query` in the simulation.
