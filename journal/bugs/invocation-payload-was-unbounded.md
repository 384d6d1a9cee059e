# The invocation payload had no bound

**Found by** the design review, lead 9, and the model that tested limits, LIM17.

**Symptom.** With 3 MB of column names `--detach` started no watchdog, and with 8 MB the launch got 413.

**Cause.** Programs and parameters move to the scratch when they are large, but every payload carried the whole plan, with each stage's schemas.

**Fix.** The caller stores a plan above 256 KiB under its number of phases, before the call, and the payload has that key. So a worker that finds no plan knows that the query has ended.
An outcome with a large schema no longer travels in the response. A smaller plan costs nothing more.

**Tests.** `plan_that_exceeds_the_payload_limits_is_read_from_the_scratch` in the simulation; `tests/client/test_large_plans.py`.
