"""The SQLAlchemy dialect of URLs such as `coldq://` and `coldq://BUCKET/PREFIX?timeout=120`.

It supports SQLAlchemy 2, and 1.4, which Superset requires.
"""

import re
from collections.abc import Sequence
from datetime import datetime
from decimal import Decimal
from types import ModuleType
from typing import TYPE_CHECKING, Any

import pyarrow as pa
from sqlalchemy import exc, types
from sqlalchemy.dialects.postgresql.base import RESERVED_WORDS
from sqlalchemy.engine import URL, Connection, default
from sqlalchemy.sql import compiler

import coldq
from coldq.inputs import convert_values
from coldq.options import create_catalog_url, parse_url_options
from coldq.sqlalchemy_division import compile_floor_division
from coldq.sqlalchemy_errors import (
    commit_transaction,
    guard_compilation,
    record_transaction_start,
    register_listeners,
    roll_back_transaction,
)
from coldq.sqlalchemy_frames import check_written_frame, install_to_sql_guard

if TYPE_CHECKING:
    from sqlalchemy.engine.interfaces import (
        ConnectArgsType,
        IsolationLevel,
        ReflectedColumn,
        ReflectedPrimaryKeyConstraint,
    )

DEFAULT_SCHEMA = "main"
# The keywords that DuckDB's dialect reserves beyond PostgreSQL's.
DIALECT_KEYWORDS = {
    "anti",
    "asof",
    "at",
    "describe",
    "lambda",
    "pivot",
    "qualify",
    "semi",
    "show",
    "summarize",
    "unpivot",
}


class WideInteger(types.TypeDecorator):  # type: ignore[type-arg]
    """`UBIGINT` and `HUGEINT`. pandas casts a column of a plain `Integer` type to `int64`, which wraps around."""

    impl = types.BIGINT
    cache_ok = True


class NativeInterval(types.Interval):
    """SQLAlchemy's default represents an interval as a timestamp in 1970."""

    cache_ok = True

    def bind_processor(self, dialect: Any) -> Any:
        return None

    def result_processor(self, dialect: Any, coltype: Any) -> Any:
        return None


class Double(types.Float):  # type: ignore[type-arg]
    """SQLAlchemy 1.4 has no such type."""

    __visit_name__ = "DOUBLE"


class NanosecondTimestamp(types.TIMESTAMP):
    """The reflected type of `TIMESTAMP_NS` and `TIMESTAMPTZ_NS`."""


COLUMN_TYPES: dict[str, types.TypeEngine[Any]] = {
    "BOOLEAN": types.BOOLEAN(),
    "U?TINYINT|SMALLINT": types.SMALLINT(),
    "USMALLINT|INTEGER": types.INTEGER(),
    "UINTEGER|BIGINT": types.BIGINT(),
    "UBIGINT|HUGEINT": WideInteger(),
    "FLOAT": types.REAL(),
    "DOUBLE": getattr(types, "DOUBLE", Double)(),
    "VARCHAR": types.VARCHAR(),
    "BLOB": types.BLOB(),
    "DATE": types.DATE(),
    "TIME": types.TIME(),
    "TIMESTAMP_NS": NanosecondTimestamp(),
    "TIMESTAMPTZ_NS": NanosecondTimestamp(timezone=True),
    "TIMESTAMP(_M?S)?": types.TIMESTAMP(),
    r"TIMESTAMP[\w ]+": types.TIMESTAMP(timezone=True),
}


def parse_column_type(name: str) -> types.TypeEngine[Any]:
    """A nested type or an interval is `NullType`, whose values pass unchanged."""
    if match := re.fullmatch(r"DECIMAL\((\d+),(\d+)\)", name):
        return types.DECIMAL(int(match[1]), int(match[2]))
    return next((value for pattern, value in COLUMN_TYPES.items() if re.fullmatch(pattern, name)), types.NullType())


class IdentifierPreparer(compiler.IdentifierPreparer):
    reserved_words = RESERVED_WORDS | DIALECT_KEYWORDS


class StatementCompiler(compiler.SQLCompiler):
    def __init__(self, *arguments: Any, **options: Any) -> None:
        with guard_compilation():
            super().__init__(*arguments, **options)

    def limit_clause(self, select: Any, **options: Any) -> str:
        """The default writes `LIMIT -1` before an offset without a limit."""
        clauses = {"LIMIT": select._limit_clause, "OFFSET": select._offset_clause}
        return "".join(
            f" {keyword} {self.process(value, **options)}" for keyword, value in clauses.items() if value is not None
        )

    def get_select_precolumns(self, select: Any, **options: Any) -> str:
        """The default omits the columns of `distinct(column)`."""
        if not select._distinct_on:
            return super().get_select_precolumns(select, **options)
        return f"DISTINCT ON ({', '.join(self.process(column, **options) for column in select._distinct_on)}) "

    def visit_neg_unary_operator(self, unary: Any, operator: Any, **options: Any) -> str:
        """Before a negative literal, a plain minus sign would start a comment."""
        return f"-({self.process(unary.element, **options)})"

    def render_literal_value(self, value: Any, type_: Any) -> str:
        """A `datetime` gets the type of its bound parameter. Compared with a `DATE`, a string would lose its time."""
        if not isinstance(value, datetime) or not isinstance(type_, types.Date | types.DateTime):
            return super().render_literal_value(value, type_)
        type_name = f"TIMESTAMP{'TZ' if value.tzinfo else ''}{'_NS' if getattr(value, 'nanosecond', 0) else ''}"
        return f"{type_name} '{value.isoformat()}'"

    def visit_bitwise_xor_op_binary(self, binary: Any, operator: Any, **options: Any) -> str:
        """`^` is the power operator."""
        return f"xor({self.process(binary.left, **options)}, {self.process(binary.right, **options)})"

    def visit_bitwise_not_op_unary_operator(self, unary: Any, operator: Any, **options: Any) -> str:
        """`~` has a lower precedence than `+`."""
        return f"(~({self.process(unary.element, **options)}))"

    def visit_floordiv_binary(self, binary: Any, operator: Any, **options: Any) -> str:
        """The default, `FLOOR(a / b)`, divides `DOUBLE`s, in which 0.29 / 0.01 is below 29."""
        operand_types = binary.left.type, binary.right.type
        if any(isinstance(operand_type, types.Float) for operand_type in operand_types):
            return super().visit_floordiv_binary(binary, operator, **options)  # type: ignore[no-untyped-call,no-any-return]
        dividend, divisor = self.process(binary.left, **options), self.process(binary.right, **options)
        return compile_floor_division(dividend, divisor, operand_types)


class DefinitionCompiler(compiler.DDLCompiler):
    def __init__(self, *arguments: Any, **options: Any) -> None:
        with guard_compilation():
            super().__init__(*arguments, **options)

    def visit_create_index(self, create: Any, *arguments: Any, **options: Any) -> str:
        """`DataFrame.to_sql` asks for an index, which changes no answer unless it is unique. This launches nothing."""
        if create.element.unique:
            raise exc.CompileError(f"the unique index {create.element.name!r} is not supported")
        return "EXPLAIN SELECT 1"

    def visit_drop_table(self, drop: Any, **options: Any) -> str:
        """`DataFrame.to_sql` would commit the `DROP TABLE`, and lose the table if a later statement fails."""
        raise exc.CompileError(
            f"table {drop.element.name!r} was not dropped, because a rollback could not undo that; "
            "run DROP TABLE or CREATE OR REPLACE TABLE .. AS as text"
        )


class TypeCompiler(compiler.GenericTypeCompiler):
    def visit_type_decorator(self, type_: Any, **options: Any) -> str:
        if isinstance(type_, WideInteger):
            return "HUGEINT"
        return "INTERVAL" if isinstance(type_, types.Interval) else super().visit_type_decorator(type_, **options)

    def visit_float(self, type_: types.Float[Any], **options: Any) -> str:
        """A Python float has 8 bytes, and `FLOAT` has 4."""
        return "DOUBLE"

    visit_DOUBLE = visit_float

    def visit_FLOAT(self, type_: types.Float[Any], **options: Any) -> str:
        """`precision` counts the bits of the mantissa, of which `FLOAT` has 24."""
        return "DOUBLE" if (type_.precision or 0) > 24 else "FLOAT"

    def visit_NUMERIC(self, type_: types.Numeric[Any], **options: Any) -> str:
        """Without a precision, SQLAlchemy means any decimal, and the engine `DECIMAL(18, 3)`."""
        if type_.precision is None:
            raise exc.CompileError(
                f"{type_!r} would round to three decimal places; give a precision and a scale, such as Numeric(18, 4)"
            )
        return f"DECIMAL({type_.precision}, {type_.scale or 0})"

    visit_DECIMAL = visit_NUMERIC

    def visit_datetime(self, type_: types.DateTime, **options: Any) -> str:
        name = "TIMESTAMPTZ" if type_.timezone else "TIMESTAMP"
        return f"{name}_NS" if isinstance(type_, NanosecondTimestamp) else name

    visit_TIMESTAMP = visit_datetime


class ExecutionContext(default.DefaultExecutionContext):
    should_autocommit = False
    """SQLAlchemy 1.4 would call `commit` after each write, and so end the transaction that `BEGIN` has opened."""

    def pre_exec(self) -> None:
        """`DataFrame.to_sql` would commit the `DELETE`, and leave the table empty if its `INSERT` fails."""
        if self.isdelete and not self.cursor.connection._native.has_transaction():
            raise coldq.ProgrammingError(
                "no row was deleted, because a rollback could not undo that; execute BEGIN on this connection first, "
                "or run DELETE as text"
            )


def convert_text_values(values: Sequence[Any]) -> Sequence[Any]:
    """For a text column, a common type would change the spelling: 1 beside 1.5 would be stored as `1.0`."""
    value_types = {str if isinstance(value, str) else type(value) for value in values if value is not None}
    if str in value_types and value_types & {bytes, bytearray, memoryview}:
        raise TypeError("the values of a text column mix str and bytes; decode the bytes")
    if value_types <= {int, float, Decimal} and (len(value_types) > 1 or Decimal in value_types):
        return [None if value is None else format(value, "f" * isinstance(value, Decimal)) for value in values]
    return values


def convert_inserted_values(values: Sequence[Any], declared_type: types.TypeEngine[Any]) -> pa.Array:
    """Decimals that need more than 38 digits together become text, which `INSERT` converts one by one."""
    values = convert_text_values(values) if isinstance(declared_type, types.String) else values
    decimals = [Decimal(value) for value in values if isinstance(value, Decimal) or type(value) is int]
    is_decimal_column = any(isinstance(value, Decimal) for value in values) and all(map(Decimal.is_finite, decimals))
    if is_decimal_column and len(decimals) == sum(value is not None for value in values):
        whole_digit_count = max(max(value.adjusted() + 1, 0) for value in decimals)
        if whole_digit_count + max(max(-int(value.as_tuple().exponent), 0) for value in decimals) > 38:
            return pa.array([None if value is None else f"{Decimal(value):f}" for value in values])
    return convert_values(values, has_calendar_days=True)


class ColdqDialect(default.DefaultDialect):
    name = "coldq"
    driver = "coldq"
    preparer = IdentifierPreparer
    statement_compiler = StatementCompiler
    execution_ctx_cls = ExecutionContext
    ddl_compiler = DefinitionCompiler
    type_compiler_cls = TypeCompiler
    colspecs = {types.Interval: NativeInterval}  # noqa: RUF012
    supports_statement_cache = True
    supports_native_boolean = True
    supports_native_decimal = True
    supports_multivalues_insert = True
    supports_alter = False
    postfetch_lastrowid = False
    div_is_floordiv = False

    @classmethod
    def import_dbapi(cls) -> ModuleType:
        return coldq

    @classmethod
    def engine_created(cls, engine: Any) -> None:
        register_listeners(engine)
        install_to_sql_guard()

    def create_connect_args(self, url: URL) -> "ConnectArgsType":
        options = parse_url_options({name: values[-1] for name, values in url.normalized_query.items()})
        catalog_url = create_catalog_url(url.host, f"/{url.database or ''}")
        return [] if catalog_url is None else [catalog_url], options

    def _get_default_schema_name(self, connection: Connection) -> str:
        return DEFAULT_SCHEMA

    def do_executemany(self, cursor: Any, statement: str, parameters: Any, context: Any = None) -> None:
        """Inserts plain values as one local table, in one commit. The default commits each row."""
        match = re.fullmatch(r"(INSERT INTO .*) VALUES \(\?(, \?)*\)", statement, re.DOTALL)
        if not (match and context.isinsert):
            return super().do_executemany(cursor, statement, parameters, context)  # type: ignore[no-untyped-call,no-any-return]
        declared_types = [context.compiled.binds[name].type for name in context.compiled.positiontup]
        columns = zip(zip(*parameters, strict=True), declared_types, strict=True)
        rows = {f"c{index}": convert_inserted_values(*column) for index, column in enumerate(columns)}
        # A local column without a type is an `INTEGER`, which does not convert to a time.
        selection = ", ".join("NULL" if pa.types.is_null(column.type) else name for name, column in rows.items())
        text = f'{match[1]} SELECT {selection} FROM "#rows"'
        cursor.rowcount = cursor.connection.sql(text, tables={"#rows": rows}).row_count

    def get_isolation_level(self, dbapi_connection: Any) -> "IsolationLevel":
        """Each statement commits by itself until `BEGIN`. Without this level, JupySQL would commit after each one."""
        return "AUTOCOMMIT"

    def set_isolation_level(self, dbapi_connection: Any, level: str) -> None:
        if level != "AUTOCOMMIT":
            raise exc.ArgumentError(f"isolation_level={level!r} is not supported; execute BEGIN for a transaction")

    def do_begin(self, dbapi_connection: Any) -> None:
        record_transaction_start(dbapi_connection)

    def do_commit(self, dbapi_connection: Any) -> None:
        commit_transaction(dbapi_connection)

    def do_rollback(self, dbapi_connection: Any) -> None:
        roll_back_transaction(dbapi_connection)

    def do_ping(self, dbapi_connection: Any) -> bool:
        """There is no server that could have dropped the connection, and `SELECT 1` would launch a worker."""
        return not dbapi_connection.is_closed

    def _list_names(self, connection: Connection, schema: str | None, *table_types: str) -> list[str]:
        names = connection.connection.list_tables(None if schema == DEFAULT_SCHEMA else schema)
        return [name for name, table_type in names.items() if table_type in table_types]

    def get_schema_names(self, connection: Connection, **options: Any) -> list[str]:
        return [DEFAULT_SCHEMA]

    def get_table_names(self, connection: Connection, schema: str | None = None, **options: Any) -> list[str]:
        return self._list_names(connection, schema, "table")

    def get_view_names(self, connection: Connection, schema: str | None = None, **options: Any) -> list[str]:
        return self._list_names(connection, schema, "view")

    def has_table(self, connection: Connection, table_name: str, schema: str | None = None, **options: Any) -> bool:
        """This is the first call of `DataFrame.to_sql`."""
        names = self._list_names(connection, schema, "table", "view", "temporary")
        table_exists = table_name.lower() in map(str.lower, names)
        with connection.connection._guard_call():
            check_written_frame(table_name, table_exists)
        return table_exists

    def get_columns(
        self, connection: Connection, table_name: str, schema: str | None = None, **options: Any
    ) -> list["ReflectedColumn"]:
        if not self.has_table(connection, table_name, schema):
            raise exc.NoSuchTableError(table_name)
        path = ".".join(self.identifier_preparer.quote_identifier(name) for name in (schema, table_name) if name)
        rows = connection.exec_driver_sql(f"DESCRIBE {path}")
        return [{"name": row[0], "type": parse_column_type(row[1]), "nullable": True, "default": None} for row in rows]

    def get_pk_constraint(self, *arguments: Any, **options: Any) -> "ReflectedPrimaryKeyConstraint":
        return {"name": None, "constrained_columns": []}

    def get_foreign_keys(self, *arguments: Any, **options: Any) -> list[Any]:
        return []

    get_indexes = get_foreign_keys


if hasattr(types, "Uuid"):
    from coldq.sqlalchemy_uuid import NativeUuid

    ColdqDialect.colspecs[types.Uuid] = NativeUuid
else:
    # The names of SQLAlchemy 1.4.
    ColdqDialect.dbapi, ColdqDialect.type_compiler = ColdqDialect.import_dbapi, TypeCompiler  # type: ignore[assignment]
