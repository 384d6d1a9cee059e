# A worker kept the output of every task that it ran

**Found by** the model that tested limits, LIM5.

**Symptom.** Under a concurrency limit of one, a query of 800 tasks exhausted the memory of a worker that handled 200.

**Cause.** A worker keeps the slices of its commits that its own later tasks read, outside the executor's memory pool. That assumed one task for each stage, but a consumer may steal all its producers.
The slices were also freed only after a planned task, and not after a queued or stolen one.

**Fix.** The cache holds at most 16 MiB, and `run_task` frees a consumer's entries on every path.

**Cost.** A consumer reads the rest from the store, as it does other workers' output.

**Test.** `worker_that_runs_every_producer_keeps_at_most_16_mib_of_their_outputs` in the simulation.
