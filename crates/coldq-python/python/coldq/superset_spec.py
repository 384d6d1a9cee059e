"""Tells Superset that coldq has DuckDB's dialect.

Superset parses each statement and generates it again. Its generic dialect would drop `NULLS FIRST` and a window's
`EXCLUDE`, and read `1_000` as `1 AS _000`.
"""

from sqlglot import Dialects
from superset.db_engine_specs.base import BaseEngineSpec
from superset.db_engine_specs.duckdb import DuckDBEngineSpec
from superset.sql.parse import SQLGLOT_DIALECTS


class ColdqEngineSpec(BaseEngineSpec):
    """`DuckDBEngineSpec` is no base class, because it also configures DuckDB's own driver."""

    engine = "coldq"
    engine_name = "coldq"
    _time_grain_expressions = DuckDBEngineSpec._time_grain_expressions


SQLGLOT_DIALECTS.setdefault(ColdqEngineSpec.engine, Dialects.DUCKDB)
