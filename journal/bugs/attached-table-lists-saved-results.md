# A table of an attached catalog could contain saved results

**Found by** the model that tested the operator's tools, OPS14.

**Symptom.** With `--catalog`, `table add` accepted `COLDQ_URL` or its `results/`, whose files `gc` deletes.

**Cause.** The checks knew only the root of the catalog that they changed.

**Fix.** A catalog also knows the client's `COLDQ_URL`, and both checks use both.

**Test.** `tests/catalog/test_attached_catalogs.py::test_table_of_an_attached_catalog_does_not_list_saved_results`.
