# UUIDs and zoned times lost their type in Arrow files, directories and hashes

- Found by: the model that tested clients and connectors, PYC7.
- Symptom: `--output x.arrow` had text and plain times. `PARTITION_BY` dropped a time's zone. `hash` differed from DuckDB's.
- Cause: each of them saw only the type by which the engine represents the value.
- Fix: an Arrow file has `arrow.uuid`, and field metadata for zoned times, which a local table reads. A zoned partition key is refused before the launch, like its cast to text.
  The planner calls `hash_substitutes`, which hashes DuckDB's representations. Refusing `hash` would have broken samples such as `hash(u) % 100 = 0`.
- No bug: a UUID key is read back from its directory as lowercase text. A directory stores no type, and DuckDB gives the same type and comparisons for its own export, which a test checks.
  Inferring a UUID from the spelling would give other answers than DuckDB's for text keys. The script expects a match with uppercase text or a refusal, and so still fails for that case.
- Cost: hashes of such values change.
- Tests: `tests/client/test_substituted_outputs.py`.
