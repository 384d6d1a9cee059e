"""The Ibis backend of URLs such as `coldq://` and `coldq://BUCKET/PREFIX?timeout=120`."""

from collections.abc import Iterator, Mapping
from contextlib import contextmanager
from importlib import metadata
from typing import Any
from urllib.parse import ParseResult

import ibis
import ibis.expr.datatypes as dt
import ibis.expr.operations as ops
import pandas
import pyarrow as pa
from ibis.backends.sql import SQLBackend
from ibis.backends.sql.compilers.duckdb import DuckDBCompiler
from ibis.backends.sql.datatypes import DuckDBType
from ibis.common.exceptions import TableNotFound, UnsupportedOperationError
from sqlglot import expressions

import coldq
from coldq.conversion import convert_decimals, convert_intervals, convert_to_pandas
from coldq.iteration import require_complete_iteration
from coldq.options import parse_url_options


class TypeMapper(DuckDBType):
    """Adds `TIMESTAMPTZ_NS`. DuckDB has no zoned timestamp with nanoseconds."""

    @classmethod
    def _from_ibis_Timestamp(cls, dtype: dt.Timestamp) -> Any:
        if dtype.timezone is not None and (dtype.scale or 0) > 6:
            return expressions.DataType(this=expressions.DataType.Type.USERDEFINED, kind="TIMESTAMPTZ_NS")
        return super()._from_ibis_Timestamp(dtype)


class Compiler(DuckDBCompiler):
    type_mapper = TypeMapper

    def visit_NonNullLiteral(self, op: ops.Literal, *, value: Any, dtype: dt.DataType) -> Any:
        """The default omits the offset of a repeated local hour."""
        if not dtype.is_timestamp():
            return super().visit_NonNullLiteral(op, value=value, dtype=dtype)
        timestamp = pandas.Timestamp(value)
        if dtype.timezone is None or timestamp.tzinfo is None:
            timestamp = timestamp.tz_localize(dtype.timezone)
        return self.cast(timestamp.isoformat(), dtype.copy(scale=None))


def check_timestamp_literals(expression: ibis.Expr) -> None:
    """Ibis cuts a `pandas.Timestamp` to microseconds before any backend sees it."""
    for node in expression.op().find(ops.Value):
        operands = [child for child in node.__children__ if isinstance(child, ops.Value) and child.dtype.is_timestamp()]
        if any((operand.dtype.scale or 0) > 6 for operand in operands) and any(
            isinstance(operand, ops.Literal) and operand.value and operand.value.microsecond for operand in operands
        ):
            raise UnsupportedOperationError(
                "a timestamp with a fraction may have lost its nanoseconds in Ibis; "
                """write ibis.literal(text).cast("timestamp('UTC', 9)")"""
            )


def cast_table(table: pa.Table, schema: pa.Schema) -> pa.Table:
    """Gives the rows the types that Ibis inferred. A value that does not fit raises an error."""
    table = convert_intervals(table).rename_columns(schema.names)
    for index, field in enumerate(schema):
        if pa.types.is_floating(field.type):
            table = table.set_column(index, field.name, convert_decimals(table.select([index]), True).column(0))
    return table.cast(schema)


class Backend(SQLBackend):
    """Expressions are lazy: only `execute`, a `to_*` method or a preview runs a query."""

    name = "coldq"
    compiler = Compiler()
    supports_temporary_tables = True
    _top_level_methods = ()

    def do_connect(self, url: str | None = None, **options: Any) -> None:
        """Takes the arguments of `coldq.connect`."""
        self.con = coldq.connect(url, **options)

    def _from_url(self, url: ParseResult, **options: Any) -> Any:
        return self.connect(f"s3://{url.netloc}{url.path}" if url.netloc else None, **parse_url_options(options))

    @property
    def version(self) -> str:
        return metadata.version("coldq")

    def disconnect(self) -> None:
        self.con.close()

    def raw_sql(self, query: Any, **options: Any) -> coldq.Result:
        return self.con.sql(query if isinstance(query, str) else query.sql(self.dialect), **options)

    @contextmanager
    def _safe_raw_sql(self, query: Any) -> Iterator[coldq.Result]:
        yield self.raw_sql(query)

    def _quote_name(self, name: str, database: str | None) -> str:
        return str(expressions.table_(name, db=database, quoted=True).sql(self.dialect))

    def list_tables(self, *, like: str | None = None, database: Any = None) -> Any:
        return self._filter_with_like(self.con.list_tables(None if database == "main" else database), like)

    def get_schema(self, name: str, *, catalog: str | None = None, database: str | None = None) -> ibis.Schema:
        if name.lower() not in map(str.lower, self.list_tables(database=database)):
            raise TableNotFound(name)
        return self._get_schema_using_query(f"FROM {self._quote_name(name, database)}")

    def _get_schema_using_query(self, query: str) -> ibis.Schema:
        schema = self.con.sql(f"FROM ({query}\n) LIMIT 0").schema
        nullable_schema = pa.schema([field.with_nullable(True) for field in schema])
        return ibis.Schema.from_pyarrow(convert_intervals(pa.Table.from_batches([], nullable_schema)).schema)

    def _register_in_memory_table(self, op: ops.InMemoryTable) -> None:
        self.con.register_table(op.name, op.data.to_pyarrow(op.schema))

    def _run_pre_execute_hooks(self, expression: ibis.Expr) -> None:
        check_timestamp_literals(expression)
        super()._run_pre_execute_hooks(expression)

    def _run_expression(
        self, expression: ibis.Expr, params: Mapping[Any, Any] | None, limit: Any, **options: Any
    ) -> coldq.Result:
        self._run_pre_execute_hooks(expression)
        return self.con.sql(self.compile(expression.as_table(), params=params, limit=limit), **options)

    def to_pyarrow_batches(
        self,
        expression: ibis.Expr,
        /,
        *,
        params: Any = None,
        limit: Any = None,
        chunk_size: int = 1_000_000,
        **options: Any,
    ) -> pa.RecordBatchReader:
        """`options` are those of `Connection.sql`."""
        schema = expression.as_table().schema().to_pyarrow()
        batches = self._run_expression(expression, params, limit, **options).to_batches()
        tables = (cast_table(pa.table(batch), schema) for batch in batches)
        return pa.RecordBatchReader.from_batches(
            schema, require_complete_iteration(batch for table in tables for batch in table.to_batches(chunk_size))
        )

    def execute(
        self,
        expression: ibis.Expr,
        /,
        *,
        params: Any = None,
        limit: Any = None,
        decimals_as_floats: bool = False,
        **options: Any,
    ) -> Any:
        """The columns have the types of `Result.to_pandas`, since Ibis would round integers beside NULLs."""
        table = self.to_pyarrow_batches(expression, params=params, limit=limit, **options).read_all()
        if isinstance(expression, ibis.Scalar):
            return table[0][0].as_py()
        frame = convert_to_pandas(table, decimals_as_floats)
        return frame if isinstance(expression, ibis.Table) else frame.iloc[:, 0]

    def create_table(
        self,
        name: str,
        /,
        obj: Any = None,
        *,
        schema: Any = None,
        database: str | None = None,
        temp: bool = False,
        overwrite: bool = False,
    ) -> Any:
        """Runs one statement, so a failure leaves an existing table as it is."""
        if obj is None and schema is None:
            raise ValueError("create_table needs `obj` or `schema`")
        rows = ibis.schema(schema).to_pyarrow().empty_table() if obj is None else obj
        table = rows if isinstance(rows, ibis.Table) else ibis.memtable(rows)
        if schema is not None:
            table = table.select(*ibis.schema(schema).names).cast(schema)
        self._run_pre_execute_hooks(table)
        modifiers = " OR REPLACE" * overwrite + " TEMP" * temp
        self.con.sql(f"CREATE{modifiers} TABLE {self._quote_name(name, database)} AS {self.compile(table)}")
        return self.table(name, database=database)

    def drop_table(self, name: str, /, *, database: Any = None, force: bool = False) -> None:
        self.con.sql(f"DROP TABLE {'IF EXISTS ' * force}{self._quote_name(name, database)}")

    def drop_view(self, name: str, /, *, database: str | None = None, force: bool = False) -> None:
        self.con.sql(f"DROP VIEW {'IF EXISTS ' * force}{self._quote_name(name, database)}")
