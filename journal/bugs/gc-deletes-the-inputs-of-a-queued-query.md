# `gc` deletes the inputs of a queued query

**Found by** the model that tested [admission](../admission.md), FXK1. It is a regression of that change.

**Symptom.** While a query waited, `gc` with a retention deleted the saved result or the version that it was to read, and the query then failed. Each `gc` also deleted all tickets, which let every waiting query start.

**Cause.** `gc` finds running queries by their records, and a query gets its record at its launch.

**Fix.** A waiting query's ticket holds its versions and input results, and `gc` reads the tickets before the records. It deletes only expired tickets. A waiting query is still not in `history`.

**Test.** `garbage_collection_keeps_the_inputs_of_a_waiting_query`.

That tester also suspected that a distant client never measures its query's weight within a second. It now has 3 s. That has no test.

**Still open** (the model that recorded requests, REQ1). The ticket of a client that pauses for over 6 s expires, so `gc` can then delete its inputs, and the query fails with an error that says so. A client that pauses while it plans has always had that gap.
Keeping such a ticket until its query's deadline would close it. But `gc` would then leave the ticket of a killed client, against the promise that it removes all scratch, and nothing in the store tells the two clients apart.
The expected failure is `garbage_collection_keeps_the_inputs_of_a_waiting_query_whose_client_pauses`.
