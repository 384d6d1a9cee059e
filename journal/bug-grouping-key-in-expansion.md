# Grouping sets matched keys inside functions

- Found by: an independent model tester of SQL.
- Symptom: `coalesce(venue, 'total')` was NULL under `ROLLUP (venue IS NOT NULL, venue)`, and `month(date)` followed the key `date::TIMESTAMP`.
- Cause: keys were replaced after functions and implicit casts had been expanded.
- Fix: each computed key gets a column, and the select list is bound again, with only written nodes replaced. A key that is written in two ways is refused where the readings differ.
- Test: `column_identity.cases`.
