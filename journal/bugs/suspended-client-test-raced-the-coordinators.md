# The test of a suspended client raced the coordinators

**Found by** CI now and then (K88). The model that tested histories found the race.

**Symptom.** `test_client_that_resumes_after_its_deadline_reports_the_stored_outcome` failed occasionally, although the client reported the right outcome.

**Cause.** The test suspends the client at its PUT of the timeout, and hides the outcome from its polls. After one slow read, a coordinator commits the timeout earlier, and returns it in its response.
The client then sends no PUT, which the test took for a failure. The system was not at fault.

**Fix.** A second proxy withholds the workers' responses, so the client can learn the outcome only from its own commit. The assertions are unchanged.
With a stall of 0.6 s in the workers' reads, which had failed six runs of six, six of six pass.
