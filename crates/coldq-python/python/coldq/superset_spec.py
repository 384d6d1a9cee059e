"""Tells Superset that coldq has DuckDB's dialect.

Superset parses each statement and generates it again. Its generic dialect would drop `NULLS FIRST` and a window's
`EXCLUDE`, and read `1_000` as `1 AS _000`.
"""

from typing import Any

from sqlglot import TokenType, expressions
from sqlglot.dialects.duckdb import DuckDB
from sqlglot.parser import binary_range_parser
from superset.db_engine_specs.base import BaseEngineSpec
from superset.db_engine_specs.duckdb import DuckDBEngineSpec
from superset.sql.parse import SQLGLOT_DIALECTS


class ColdqDialect(DuckDB):
    """Superset's sqlglot follows DuckDB 1, whose `~` matches the whole text. Here it matches any part."""

    class Tokenizer(DuckDB.tokenizer_class):  # type: ignore[valid-type,misc]
        # Otherwise `0x10` becomes `0 AS x10`.
        HEX_STRINGS = [("0x", ""), ("0X", "")]  # noqa: RUF012

    class Parser(DuckDB.parser_class):  # type: ignore[valid-type,misc]
        RANGE_PARSERS = {  # noqa: RUF012
            **DuckDB.parser_class.RANGE_PARSERS,
            DuckDB.tokenizer_class.SINGLE_TOKENS["~"]: binary_range_parser(expressions.RegexpLike),
        }
        PRIMARY_PARSERS = {  # noqa: RUF012
            **DuckDB.parser_class.PRIMARY_PARSERS,
            TokenType.HEX_STRING: lambda _, token: expressions.Literal.number(int(token.text, 16)),
        }
        # sqlglot would drop the order of `list_sort(values, 'DESC')`. It keeps an unknown function as it is.
        FUNCTIONS = {  # noqa: RUF012
            name: builder
            for name, builder in DuckDB.parser_class.FUNCTIONS.items()
            if name not in ("LIST_SORT", "ARRAY_SORT", "LIST_REVERSE_SORT", "ARRAY_REVERSE_SORT")
        }

        def _negate_range(self, this: Any = None) -> Any:
            """Without parentheses, `a !~ b IS NULL` would become `NOT (a ~ b IS NULL)`."""
            return this and expressions.paren(super()._negate_range(this), copy=False)


class ColdqEngineSpec(BaseEngineSpec):
    """`DuckDBEngineSpec` is no base class, because it also configures DuckDB's own driver."""

    engine = "coldq"
    engine_name = "coldq"
    _time_grain_expressions = DuckDBEngineSpec._time_grain_expressions


SQLGLOT_DIALECTS.setdefault(ColdqEngineSpec.engine, ColdqDialect)
