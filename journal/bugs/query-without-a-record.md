# A query without a record could be neither cancelled nor read

**Found by** the model that tested histories, HIS4.

**Symptom.** A client that lost the store at its launch printed a query's ID. `cancel` and `result` then said that it did not exist, and `history` lacked it, although its workers ran.

**Cause.** The launch does not wait for the record, and all three commands started from that.

| Option | Assessment |
|---|---|
| Store the record first | One PUT's latency, 45 ms under `standard`, is a tenth of a look-up. Chosen for writes and `--detach` |
| Workers store a missing record | Their role could then create records, so any analyst could forge another's history |
| **Find the query by its scratch or its outcome** | Chosen for attached reads. `history` costs one more LIST for each page |

**Left.** Such a query is in the history only once it has ended, without its SQL and user. If it is cancelled, its cost is unknown. `gc` does not keep its dataset version.

**Tests.** `client_links.rs` in the simulation; `tests/faults/test_client_links.py`.
