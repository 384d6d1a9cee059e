# `gc` deletes the inputs of a queued query

**Found by** the model that tested [admission](../admission.md), FXK1. It is a regression of that change.

**Symptom.** While a query waited, `gc` with a retention deleted the saved result or the version that it was to read, and the query then failed. Each `gc` also deleted all tickets, which let every waiting query start.

**Cause.** `gc` finds running queries by their records, and a query gets its record at its launch.

**Fix.** A waiting query's ticket holds its versions and input results, and `gc` reads the tickets before the records. It deletes only expired tickets. A waiting query is still not in `history`.

**Test.** `garbage_collection_keeps_the_inputs_of_a_waiting_query`.

That tester also suspected that a distant client never measures its query's weight within a second. It now has 3 s. That has no test.

## A paused client

**Found by** the model that recorded requests, REQ1. The ticket of a client that paused for over 6 s expired, so `gc` deleted it and then its inputs.

**Cause.** A query's position in the queue and its inputs had one lifetime.

**Fix.** An expired ticket still weighs nothing. If it names inputs, only `gc` deletes it, once its query has an outcome or is overdue. The ticket of a query without inputs is empty.

**Cost.** Nothing tells a killed client from a paused one, so one that is killed in the queue leaves its ticket until its deadline. The scratch of a launched query without an outcome stays as long. A client that pauses while it plans is still unprotected.

**Tests.** `garbage_collection_keeps_the_inputs_of_a_waiting_query_whose_client_pauses` and `garbage_collection_keeps_the_inputs_of_a_paused_client_until_its_deadline`.
