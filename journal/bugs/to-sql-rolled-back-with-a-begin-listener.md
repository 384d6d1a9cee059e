# `to_sql` stored nothing if a listener executed `BEGIN`

- Found by: the model that tested clients and connectors, PYC1. It was a regression of [the fix for pandas' commits](pandas-ended-or-kept-transactions.md).
- Symptom: with SQLAlchemy's usual `begin` listener, `to_sql(name, engine)` returned its row count, and the pool rolled the rows back.
- Cause: the listener runs before `do_begin`, so pandas' own transaction looked like the user's, which pandas must not commit.
- Fix: the connection records whether its `BEGIN` ran within a call of pandas. An earlier listener of the dialect's own was rejected, since listeners
  of the class or with `insert=True` would precede it.
- Cost: one walk of the call stack for each statement outside a transaction; not measured.
- Test: `test_to_sql_commits_the_transaction_of_a_begin_listener` in `tests/client/test_sqlalchemy_writes.py`.
