# Text after a stray `END` was ignored

**Found by** reading sqlparser while [merging the statement parsers](../one-statement-grammar.md).

**Symptom.** `SELECT 1 AS a END WHERE false` returned a row. DuckDB reports a syntax error.

**Cause.** sqlparser's `parse_statements` stops without an error at an `END` after a statement, because it also parses the bodies of procedures.

**Fix.** Each statement is parsed alone, and must consume all its tokens.

**Test.** `tests/sql/test_parsed_clauses.py`: `test_clause_without_effect_is_refused`.
