# A query with a very short timeout reports half of its cost

**Found by** the model that checked the core against its promises, COR2. It is open.

**Symptom.** Under `standard`, a query of 4 workers that reached `--timeout 2s` reported 50 to 63% of its metered cost in 10 of 11 runs, about $0.0002 too little. The promise is two thirds.

**Cause.** The timeout is committed at 1 s, and its only census is 0.5 s earlier, before most heartbeats. `diagnosis.rs` extrapolates only the workers' time from then on, and no request.
The simulation shows that the write requests are missing most. These are the reported shares of the metered values, for 4 workers and 8 seeds:

| Timeout | Cost | Workers' time | PUTs and LISTs |
|---|---|---|---|
| 1 s | 25 to 63% | 33 to 86% | 18 to 50% |
| 2 s | 60 to 84% | 83 to 100% | 41 to 83% |
| 8 s | 64 to 95% | 58 to 101% | 67 to 89% |

**No fix was built.**

| Rejected | Why |
|---|---|
| A later census | Its two round trips would compete with the commit of the timeout, which is worth more than the statistic |
| Add the expected requests of a timeout | It is another estimate, and with 40 workers and 2 s the report is already up to 31% too high |

**Expected failure.** `query_with_a_very_short_timeout_reports_two_thirds_of_its_cost`, in the simulation.
