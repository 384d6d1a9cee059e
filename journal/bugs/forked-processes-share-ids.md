# Forked Python processes drew the same IDs

- Found by: the model that tested clients, CLI1 and CLI2, and the model that tested assumptions about AWS, AWS1 to AWS3.
- Symptom: after a parent had called `connect`, the children of a `multiprocessing.Pool` interfered with each other, with no fault. A query returned another
  query's rows. A second `INSERT` deleted the first one's committed files. Two exports to one file both reported success.
- Cause: IDs came from `rand`'s thread-local generator, whose state a child inherits. So all children drew the same write directory, staging directory,
  upload name and random part of the query ID. The client also took an existing query record for that of its own repeated PUT, without reading it.
- Fix: every stored ID, and the runtime's jitter, comes from the operating system (`draw_system_random`). The client, the catalog and the command no longer depend on `rand`.
  Reseeding after a fork was not chosen: it needs a hook in every embedding, and one missed path repeats the loss.
  A client that finds a record at its key compares the bytes. If they are another query's, it commits a failure and reports an error. The other query then
  keeps its outcome if it had one, and otherwise fails too, since two sets of workers would share its scratch keys.
- Limit: workers launch beside the record's PUT, to save one round trip on every query. So two running queries with one ID could still mix, if a task finished before
  that PUT did. That needs 52 equal random bits from the operating system in one millisecond.
- Cost: one system call for each draw.
- Test: `tests/client/test_forked_processes.py`.
