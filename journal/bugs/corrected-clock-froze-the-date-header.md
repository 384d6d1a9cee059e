# A corrected clock froze a node's `Date` header

- Found by: the model that tested the core under faults, COR3.
- Symptom: a store node's clock was two hours ahead for some seconds, and was then set back. With all clocks right, every query through it failed with `RequestTimeTooSkewed` until its restart.
- Cause: hyper caches the header's text, and renews it only once the clock has passed the cached time. Clients take the store's time from that header, and sign with it.
- Fix: the node sets the header itself, from the clock. The first fix missed the launcher, where an independent model tester found the same outage (FXB4). Both now call one function.
- Cost: one formatted date for each response.
- Test: `test_date_header_follows_a_clock_that_is_set_back`.
