# Views and macros read the catalog's table instead of the temporary one

- Found by: independent model testers of the clients, of sessions and of SQL.
- Symptom: a replaced temporary view, a shared macro, and a detached text read the catalog's `trades` although a temporary `trades` existed. A variable had another value inside a shared view. An open `PIVOT` of a sampled temporary table lost rows. `SET TimeZone` failed once a session had a variable.
- Cause: the session prepended its definitions as text, in the order of their creation, and selected them by the words of the statement before the shared macros were loaded. A text's own definitions were inlined even where that evaluated them twice, or in another scope.
- Fix: `coldq-sql/src/session.rs` selects the session's relations from parsed references, through all macros, and orders them by dependency. A cycle of views is an error. The same code decides whether a text's definitions can be inlined. If not, they run first, one by one, also before a detached query; a dry run then fails explicitly.
- Cost: a text with a temporary table, a view or a computed variable reads the catalog once more. A definition that cannot be inlined is one more query. The history shows a statement without the session's definitions.
- Test: `tests/client/test_name_resolution.py`.
