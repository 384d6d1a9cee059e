# SQLAlchemy stored a text that depended on the other rows

- Found by: the model that tested clients, as a lead.
- Symptom: in a text column, 1 beside 1.5 was stored as `1.0`, and `é` beside bytes as `\xC3\xA9`.
- Cause: the rows of one `INSERT` become a local table, whose columns have one type each.
- Fix: for a column that is declared as text, mixed numbers and decimals are formatted one by one. Text beside bytes is refused.
- Cost: none measured.
- Test: `test_inserted_text_does_not_depend_on_the_other_rows` in `tests/client/test_sqlalchemy_writes.py`.
