# Text beside another value takes that value's type

- Found by: the model that listed the known bugs from the manual, K17.
- Symptom: `price > $limit` rounds the text `10.005` to the decimal's scale, a date drops the text's time, and `hive_types` rounds a directory's value.
- Verdict: no wrong answer. A statement must give DuckDB's values, and DuckDB 2.0.1 gives the same ones for literals, for text parameters and for `hive_types`, which is a cast that the statement asks for. With an integer type, coldq refuses a fraction there.
- Not changed: comparing exactly would return other rows than DuckDB without an error. Refusing would reject statements that have one meaning in the dialect.
  A number, a date or a timestamp that is bound as such is never rounded, and the manual shows the cast for text.
- Test: `tests/sql/test_text_operands.py` compares each case with DuckDB. It also passes on 75d8752.
