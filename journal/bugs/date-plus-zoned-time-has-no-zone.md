# A date plus a zoned time was a plain `TIMESTAMP`

- Found by: the second model that tested clients, CON4.
- Symptom: in a UTC session, `day + clock` had no zone. `AT TIME ZONE` then converted in the wrong direction, and a stored sum moved five hours for a reader in New York. Other sessions refused the sum.
- Cause: the binder chooses the sum's type, but only the planner knows which times are zoned.
- Fix: the binder marks each such operand, and asks the planner which are zoned. If that differs from what it assumed, it binds the statement again. The planner refuses a plan with a wrong assumption, so a miss is an error and no wrong value.
  Refusing the sum in UTC too was rejected: it is the ordinary use of such a column.
- Cost: a statement that adds a time column to a date has one more pass for each enclosing query, and is bound twice if a time is zoned. No time was measured.
- Test: `test_a_date_and_a_zoned_time_add_up_to_an_instant` in `tests/sql/test_zoned_times.py`, and one in `tests/views/test_view_types.py`.
- Regression (FXD4, from an independent model tester of the fix): a sum whose time reads a lambda's parameter no longer matched an equal `GROUP BY` key, because its marker hashed the parameter's generated name.
  Ignoring that name would give the parameters of a zoned and a plain list one marker, and refuse those instead. The marker now hashes the list that the parameter comes from, and an accumulator's initial value.
  The same test has both cases and nested lambdas.
- `typeof` of the sum still said `TIMESTAMP`, because it dropped its operand before the planner saw it. Such an operand now stays in a branch that is never taken. The test is `test_type_name_of_a_date_plus_a_zoned_time_has_the_zone`.
