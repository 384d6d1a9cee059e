"""Tells Superset how to parse, limit and fetch the statements of coldq."""

from typing import Any

from superset.db_engine_specs.base import BaseEngineSpec
from superset.db_engine_specs.duckdb import DuckDBEngineSpec
from superset.sql import parse
from superset.sql.parse import SQLGLOT_DIALECTS, LimitMethod

from coldq.superset_dialect import ColdqDialect, keep_source_texts


class ColdqEngineSpec(BaseEngineSpec):
    """`DuckDBEngineSpec` is no base class, because it also configures DuckDB's own driver."""

    engine = "coldq"
    engine_name = "coldq"
    # The default replaces the query's own `LIMIT`, and so changes its tree.
    limit_method = LimitMethod.WRAP_SQL
    _time_grain_expressions = DuckDBEngineSpec._time_grain_expressions

    @classmethod
    def fetch_data(cls, cursor: Any, limit: int | None = None) -> Any:
        """Superset also fetches after a committed write, for which DB-API prescribes an error."""
        return [] if cursor.description is None else super().fetch_data(cursor, limit)


SQLGLOT_DIALECTS.setdefault(ColdqEngineSpec.engine, ColdqDialect)
# An engine spec has no extension point for a chart's custom SQL.
if hasattr(parse, "_normalized_generator"):
    parse._normalized_generator = keep_source_texts(parse._normalized_generator)
