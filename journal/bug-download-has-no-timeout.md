# The download of a result had no timeout

**Found by** a review of the documented promises.

**Symptom.** A store that sends a result file a few bytes at a time kept the client waiting without a bound.

**Cause.** A request fails after 8 s without a response or 10 s without a byte, but nothing bounded a response that trickles.

**Fix.** Each file has 150 s, plus the time for all files in flight at 32 KiB/s, and two tries, since a suspended client can use up one.
`--timeout` still ends with the outcome: counting the download in it would fail every result that takes a minute to fetch, or that a pager reads.

**Cost.** A link below 32 KiB/s can fail to download a large result. The result stays saved.

**Test.** `download_that_trickles_fails_and_a_slow_one_succeeds` in the simulation.
