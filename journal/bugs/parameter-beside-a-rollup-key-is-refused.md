# A positional parameter beside a `ROLLUP` key is refused

- Found by: known as K59.
- Symptom: `SELECT id % ? .. GROUP BY ROLLUP(id % ?, id)` is refused if both parameters have the same value.
- Cause: the bound expressions were equal and their texts were not, so the binder could not tell whether DuckDB takes the item for the key.
- Tried and undone: DuckDB never does if the item has a parameter that the key lacks, so such an item was left to be computed from the other keys. The select list matches each bound item with the keys once more, without its text, so it still got the key's value,
  and gave 0 where DuckDB gives NULL. A refusal is better than that.
- Open: the expected failure is in `tests/known_issues/test_parameter_issues.py`.
