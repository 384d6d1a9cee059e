# An analyst could delete or forge another's result, export or write

- Found by: the model that tested the AWS interfaces (AWS4), and the model that listed the known bugs (K20 to K24).
- Symptom: with only the analyst policy, a finished result's file was deleted and created again with the same CRC-32. `coldq result` returned the new rows.
  The template also let any analyst replace exports and forge a catalog writer's running `INSERT`, and let a deleter overwrite any outcome.
- Cause: one policy covered all keys of a kind, one role ran all queries, and a CRC-32 identified a file.
- Fix: [access by the digits of the ID](../access-by-query-id.md), a second set of functions for the shared catalog, an export directory for each analyst,
  and BLAKE3. `docs/aws.md` and `docs/cloud.md` say whom each installation trusts.
- Tests: `tests/deployment/test_template_policies.py` and `tests/client/test_result_files.py`.
- Open: one analyst can forge another's running query (part of K21), and read all data (K22, K23). The stand-ins separate no users (K24).
