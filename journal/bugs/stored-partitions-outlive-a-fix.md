# A materialized view kept an answer that a release had fixed

- Found by: the model that reviewed the code's design, by reading.
- Symptom: after an upgrade that corrects a function, a view's stored partitions had the old values, and its query the new ones. New time zone rules had the same effect.
- Cause: a fingerprint had only `READER_REVISION` of the engine. Raising that also drops every sorted part, so no fix of SQL raised it.
- Fix: `SEMANTICS_REVISION` in `coldq-sql`, and the release of the bundled time zone rules, are among a view's definitions. The second changes by itself with the library.
- Cost: after an upgrade, readers compute a view until its next refresh. Clients of two releases that both refresh replace each other's partitions.
- Test: `tests/upgrade/test_stored_views.py`, on a catalog that 75d8752 wrote with its wrong `ewm_mean`.
