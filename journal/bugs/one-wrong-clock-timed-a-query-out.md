# One wrong clock timed a query out

**Found by** the model that tested the core under faults, COR2 and COR8.

**Symptom.** A query timed out within a second if a worker's clock, or that of the store node that answered a `history` or `gc`, was ahead by the timeout.

**Cause.** The deadline is a time on the launching client's view of the store's clock. A worker compared it with its own clock, and a reader with one `Date` header. Each trusted one machine.
The same held for the node that answered the launching client: if it was behind, the deadline had passed for everybody else.

**Fix.** `Platform::align_clock` takes the earliest time that any of the three clocks gives, among those that do not precede the call or the launch. A worker whose clock is within 1.2 s after its
call's time, or 2 s before it, keeps that clock and sends no request. Any other reads the outcome key first, as a late worker did already, and starts again if it must correct its clock.

| Rejected | Why |
|---|---|
| Workers always use the store's clock | One more GET before every task, and one wrong store node would end the query instead |
| A relative timeout in the payload | An `Event` can start minutes late, and would outlive the deadline |
| Only the client commits timeouts | A detached query has none |

**Costs.** A clock that is behind delays a reader's commit of an overdue timeout by its error. If the launching client's store node is ahead, that client takes the roots' first heartbeats for old ones, and replaces some workers once.
An offset of the launching client below 10 s is taken for its own error, since a late worker would otherwise lag by it.

**Tests.** `clocks.rs` in the simulation; `tests/faults/test_worker_machines.py` and `test_client_links.py`.
