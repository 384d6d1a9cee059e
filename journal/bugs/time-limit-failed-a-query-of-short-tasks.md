# The function's time limit failed a query of short tasks

**Found by** the model that tested distributed execution, RUN3 and RUN4.

**Symptom.** A query whose tasks took a second or two failed with "does not fit the function's time limit": under a concurrency limit of one, or after a long pause of one worker.

**Cause.** At its time limit, a worker failed the query if it had been busy for 90% of the time and had sent no commit of its own tasks. Stolen tasks added to that time without counting as progress, and so did a pause.

**Fix.** Every commit counts as progress, whichever path ran the task. The busy time is sampled a hundred times, and a late sample counts as two intervals at most, which leaves pauses out.
The worker must also have attempted one task for that long, and finds out first whether another has committed it.

**Cost.** A hundred timers in an invocation that reaches its limit, and one GET before the failure.

**Left.** Coordinator 2 exits at 84% of the limit, so by the code it can still fail a task of 76 to 84% that it starts late.

**Tests.** `short_stolen_tasks_do_not_fail_the_query_at_the_time_limit` and `paused_worker_that_resumes_near_its_time_limit_does_not_fail_the_query` in the simulation.
