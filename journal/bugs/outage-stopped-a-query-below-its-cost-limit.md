# An outage stopped a query below its cost limit

**Found by** the model that tested histories, HIS8.

**Symptom.** A waiting client that lost the store for 13 s stopped a healthy query at 37% of `--max-cost`. A pause of the whole store did the same.

**Cause.** While a census was pending, a process charged all planned workers. It reached its verdict during the outage, and committed it when the store answered again, at which time a census would have refuted it.

**Fix.** A process judges nothing in a second without a response, since it could not commit the verdict. After three such seconds it discards the census, whose listing may be stale, and waits up to 4 s for a new one.
A client never extrapolates: its own link may be what is slow, and the coordinators check the limit too.

**Tests.** `outage_does_not_stop_a_query_below_its_cost_limit` in the simulation; `tests/faults/test_client_links.py`.
