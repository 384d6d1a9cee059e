# `gc` deletes the inputs of a queued query

**Found by** the model that tested [admission](../admission.md), FXK1. It is a regression of that change.

**Symptom.** While a query waited, `gc` with a retention deleted the saved result or the version that it was to read, and the query then failed. Each `gc` also deleted all tickets, which let every waiting query start.

**Cause.** `gc` finds running queries by their records, and a query gets its record at its launch.

**Fix.** A waiting query's ticket holds its versions and input results, and `gc` reads the tickets before the records. It deletes only expired tickets. A waiting query is still not in `history`.

**Test.** `garbage_collection_keeps_the_inputs_of_a_waiting_query`.

That tester also suspected that a distant client never measures its query's weight within a second. It now has 3 s. That has no test.
