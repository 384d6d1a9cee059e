"""The Ibis backend of URLs such as `coldq://` and `coldq://BUCKET/PREFIX?timeout=120`."""

from collections.abc import Iterator, Mapping, Sequence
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
from ibis.common.collections import FrozenOrderedDict
from ibis.common.exceptions import IbisInputError, TableNotFound
from sqlglot import expressions

import coldq
from coldq.conversion import NANOSECONDS_BY_UNIT, check_times, convert_intervals, convert_to_pandas, convert_to_polars
from coldq.ibis_decimals import choose_decimal_type, install_decimal_normalization
from coldq.ibis_results import convert_result, is_lossy_conversion
from coldq.ibis_timestamps import check_frame_timestamps, check_timestamp_literals, install_normalization
from coldq.inputs import fold_name
from coldq.iteration import require_complete_iteration
from coldq.options import create_catalog_url, parse_url_options

install_normalization()
install_decimal_normalization()


class TypeMapper(DuckDBType):
    """Adds `TIMESTAMPTZ_NS`. DuckDB has no zoned timestamp with nanoseconds."""

    @classmethod
    def _from_ibis_Timestamp(cls, dtype: dt.Timestamp) -> Any:
        if dtype.timezone is not None and (dtype.scale or 0) > 6:
            return expressions.DataType(this=expressions.DataType.Type.USERDEFINED, kind="TIMESTAMPTZ_NS")
        return super()._from_ibis_Timestamp(dtype)


class NamedColumns(ops.Relation):
    """Selects the columns of `parent` by the names in its schema. Ibis writes `*`, and labels the result by position.

    The schema is that of the time when the expression was built, and the table may have been replaced since.
    """

    parent: ops.Relation
    values = FrozenOrderedDict()

    @property
    def schema(self) -> ibis.Schema:
        return self.parent.schema


class Compiler(DuckDBCompiler):
    type_mapper = TypeMapper

    def translate(self, op: ops.Relation, *, params: Mapping[Any, Any]) -> Any:
        def name_columns(node: ops.Node, new_arguments: Mapping[str, Any] | None) -> ops.Node:
            node = node.copy(**new_arguments) if new_arguments else node
            if isinstance(node, ops.Sample) and isinstance(node.parent, NamedColumns):
                # Only a table can be sampled with a seed.
                return NamedColumns(node.copy(parent=node.parent.parent))
            is_source = isinstance(node, ops.DatabaseTable | ops.UnboundTable | ops.SQLQueryResult | ops.SQLStringView)
            if is_source:
                return node if node in row_id_tables else NamedColumns(node)
            if not isinstance(node, ops.Relation) or isinstance(node, ops.Project | ops.Filter | ops.Sort):
                return node
            arguments = zip(node.argnames, node.args, strict=True)
            tables = {name: NamedColumns(table) for name, table in arguments if table in row_id_tables}
            if not tables:
                return node
            has_field_references = any(isinstance(child, ops.Value) for child in node.__children__)
            return NamedColumns(node) if has_field_references or isinstance(node, ops.Sample) else node.copy(**tables)

        # A subquery has no `rowid`, so each reader of such a table names the columns. `visit_Select` does so in place.
        row_id_tables = {node.table for node in op.find(ops.RowID)}
        return super().translate(op.replace(name_columns), params=params)

    def visit_NamedColumns(self, op: NamedColumns, *, parent: Any) -> Any:
        return expressions.select(*(expressions.column(name, quoted=True) for name in op.schema.names)).from_(parent)

    def visit_SQLQueryResult(self, op: Any, *, query: str, **arguments: Any) -> Any:
        """The text is not parsed, because sqlglot would respell the expressions that name its columns."""
        return expressions.Subquery(this=expressions.Var(this=f"{query}\n"))

    def visit_Select(self, op: Any, *, parent: Any, selections: Any, **clauses: Any) -> Any:
        query = super().visit_Select(op, parent=parent, selections=selections, **clauses)
        if selections and isinstance(op.parent, ops.PhysicalTable):
            query.set("expressions", list(self._cleanup_names(selections)))
        return query

    def visit_ExtractEpochSeconds(self, op: Any, *, arg: Any) -> Any:
        """Ibis declares an integer, and `epoch` has a fraction."""
        return self.cast(self.f.floor(super().visit_ExtractEpochSeconds(op, arg=arg)), dt.int64)

    def visit_NonNullLiteral(self, op: ops.Literal, *, value: Any, dtype: dt.DataType) -> Any:
        """The default omits the offset of a repeated local hour, and rounds a decimal to three places."""
        if dtype.is_decimal() and dtype.scale is None and value.is_finite():
            return self.cast(f"{value:f}", choose_decimal_type(value))
        if not dtype.is_timestamp():
            return super().visit_NonNullLiteral(op, value=value, dtype=dtype)
        timestamp = pandas.Timestamp(value)
        if dtype.timezone is None or timestamp.tzinfo is None:
            timestamp = timestamp.tz_localize(dtype.timezone)
        return self.cast(timestamp.isoformat(), dtype.copy(scale=9 if timestamp.nanosecond else None))


def match_columns(names: Sequence[str], target_names: Sequence[str], target_description: str) -> Sequence[str]:
    """Returns the target's column for each of `names`: by name if all match, and otherwise by position."""
    indexes = {fold_name(name): index for index, name in enumerate(target_names)}
    if all(fold_name(name) in indexes for name in names):
        return [target_names[indexes[fold_name(name)]] for name in names]
    if any(indexes.get(fold_name(name), index) != index for index, name in enumerate(names)):
        raise IbisInputError(
            f"the columns {names} match those of {target_description}, {target_names}, neither by name nor by "
            "position; rename or reorder them"
        )
    return target_names


def convert_to_expression_shape(table: pa.Table, expression: ibis.Expr, decimals_as_floats: bool) -> Any:
    """Returns a pandas frame for a table, a series for a column, and a Python value for a scalar."""
    if isinstance(expression, ibis.Scalar):
        check_times(table, NANOSECONDS_BY_UNIT["us"])
        return table[0][0].as_py()
    frame = convert_to_pandas(table, decimals_as_floats)
    return frame if isinstance(expression, ibis.Table) else frame.iloc[:, 0]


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
        return self.connect(create_catalog_url(url.netloc, url.path), **parse_url_options(options))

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

    def _split_database(self, database: Any) -> tuple[str | None, str | None]:
        """Takes `name`, `catalog.name` or a tuple, and returns the catalog and the name."""
        location = self._to_sqlglot_table(database)
        return location.catalog or None, location.db or None

    def _quote_name(self, name: str, database: Any) -> str:
        catalog, database = self._split_database(database)
        return str(expressions.table_(name, db=database, catalog=catalog, quoted=True).sql(self.dialect))

    def list_tables(self, *, like: str | None = None, database: Any = None) -> Any:
        catalog, database = self._split_database(database)
        catalog = catalog or database or "main"
        names = self.con.list_tables(None if catalog.lower() in ("main", "memory", "temp") else catalog)
        return self._filter_with_like(names, like)

    def get_schema(self, name: str, *, catalog: str | None = None, database: str | None = None) -> ibis.Schema:
        if name.lower() not in map(str.lower, self.list_tables(database=(catalog, database))):
            raise TableNotFound(name)
        return self._get_schema_using_query(f"FROM {self._quote_name(name, (catalog, database))}")

    def _get_schema_using_query(self, query: str) -> ibis.Schema:
        schema = self.con.sql(f"FROM ({query}\n) LIMIT 0").schema
        nullable_schema = pa.schema([field.with_nullable(True) for field in schema])
        return ibis.Schema.from_pyarrow(convert_intervals(pa.Table.from_batches([], nullable_schema)).schema)

    def sql(self, query: str, /, *, schema: Any = None, dialect: str | None = None) -> Any:
        """`schema` matches the query's columns by name, or else by position."""
        with self.con._guard_call():
            table = super().sql(query.rstrip("; \t\r\n"), dialect=dialect)
            if schema is None:
                return table
            declared_schema = ibis.schema(schema)
            names = match_columns(declared_schema.names, table.columns, "the query")
            if len(names) != len(declared_schema):
                raise IbisInputError(f"`schema` has the columns {declared_schema.names}, but the query has {names}")
            columns = []
            for (declared_name, dtype), name in zip(declared_schema.items(), names, strict=True):
                # `convert_result` applies the other types, without rounding.
                needs_cast = is_lossy_conversion(table[name].type().to_pyarrow(), dtype.to_pyarrow())
                columns.append((table[name].cast(dtype) if needs_cast else table[name]).name(declared_name))
            return super().sql(self.compile(table.select(columns)), schema=declared_schema)

    def _register_in_memory_table(self, op: ops.InMemoryTable) -> None:
        check_frame_timestamps(op)
        self.con.register_table(op.name, op.data.to_pyarrow(op.schema))

    def _run_pre_execute_hooks(self, expression: ibis.Expr) -> None:
        check_timestamp_literals(expression)
        super()._run_pre_execute_hooks(expression)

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
        with self.con._guard_call():
            self._run_pre_execute_hooks(expression)
            schema = expression.as_table().schema()
            text = self.compile(expression.as_table(), params=params, limit=limit)
            reader = self.con.sql(text, **options).to_batches()
            arrow_schema = convert_result(pa.Table.from_batches([], reader.schema), schema).schema

        def iterate_batches() -> Iterator[pa.RecordBatch]:
            for batch in reader:
                yield from convert_result(pa.table(batch), schema).to_batches(chunk_size)

        return pa.RecordBatchReader.from_batches(arrow_schema, require_complete_iteration(iterate_batches()))

    def _read_table(self, expression: ibis.Expr, **options: Any) -> pa.Table:
        with self.con._guard_call():
            return self.to_pyarrow_batches(expression, **options).read_all()

    def to_pyarrow(self, expression: ibis.Expr, /, **options: Any) -> Any:
        """The defaults of this method and the next two round the values to the types that Ibis has inferred."""
        table = self._read_table(expression, **options)
        if isinstance(expression, ibis.Table):
            return table
        return table[0][0] if isinstance(expression, ibis.Scalar) else table[0]

    def to_polars(self, expression: ibis.Expr, /, **options: Any) -> Any:
        frame = convert_to_polars(self._read_table(expression, **options))
        if isinstance(expression, ibis.Table):
            return frame
        return frame.item() if isinstance(expression, ibis.Scalar) else frame.to_series()

    def to_pandas_batches(
        self, expression: ibis.Expr, /, *, decimals_as_floats: bool = False, **options: Any
    ) -> Iterator[Any]:
        batches = self.to_pyarrow_batches(expression, **options)
        return require_complete_iteration(
            convert_to_expression_shape(pa.table(batch), expression, decimals_as_floats) for batch in batches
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
        table = self._read_table(expression, params=params, limit=limit, **options)
        return convert_to_expression_shape(table, expression, decimals_as_floats)

    def _create_relation(self, kind: str, name: str, table: ibis.Table, database: Any, overwrite: bool) -> Any:
        """An exception after the commit, while the new schema is read, has a note that names the commit."""
        change_notes: list[str] = []
        with self.con._guard_call(change_notes):
            self._run_pre_execute_hooks(table)
            text = (
                f"CREATE{' OR REPLACE' * overwrite} {kind} {self._quote_name(name, database)} AS {self.compile(table)}"
            )
            change_notes += self.con.sql(text)._change_notes
            if kind != "TEMP TABLE" and self._is_temporary(name, database):
                database = ("memory", "main")
            return self.table(name, database=database)

    def _is_temporary(self, name: str, database: Any) -> bool:
        """Returns true if `name` in `database` resolves to a temporary relation, which hides one of the catalog."""
        catalog, database = self._split_database(database)
        if catalog is not None or fold_name(database or "main") != b"main":
            return False
        relations = self.con.list_tables().items()
        return any(kind == "temporary" and fold_name(other) == fold_name(name) for other, kind in relations)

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
        with self.con._guard_call():
            if obj is None and schema is None:
                raise ValueError("create_table needs `obj` or `schema`")
            rows = ibis.schema(schema).to_pyarrow().empty_table() if obj is None else obj
            table = rows if isinstance(rows, ibis.Table) else ibis.memtable(rows)
            if schema is not None:
                table = table.select(*ibis.schema(schema).names).cast(schema)
        return self._create_relation("TEMP TABLE" if temp else "TABLE", name, table, database, overwrite)

    def create_view(self, name: str, /, obj: ibis.Table, *, database: Any = None, overwrite: bool = False) -> Any:
        return self._create_relation("VIEW", name, obj, database, overwrite)

    def insert(self, *arguments: Any, **options: Any) -> None:
        with self.con._guard_call():
            super().insert(*arguments, **options)

    def upsert(self, *arguments: Any, **options: Any) -> None:
        with self.con._guard_call():
            super().upsert(*arguments, **options)

    def _get_columns_to_insert(
        self, *, target: str, source: ibis.Table, db: str | None = None, catalog: str | None = None
    ) -> Any:
        """Ibis inserts by position once one name differs, even by its case, and so may swap the other columns."""
        names = self.get_schema(target, catalog=catalog, database=db).names
        return match_columns(source.columns, names, f"table {target!r}")

    def _build_insert_from_table(self, *, target: str, source: ibis.Table, db: Any = None, catalog: Any = None) -> str:
        """The default parses the compiled query again, and so respells the text of `sql`."""
        names = self._get_columns_to_insert(target=target, source=source, db=db, catalog=catalog)
        columns = ", ".join(expressions.to_identifier(name, quoted=True).sql(self.dialect) for name in names)
        return f"INSERT INTO {self._quote_name(target, (catalog, db))} ({columns}) {self.compile(source)}"

    def drop_table(self, name: str, /, *, database: Any = None, force: bool = False) -> None:
        self.con.sql(f"DROP TABLE {'IF EXISTS ' * force}{self._quote_name(name, database)}")

    def drop_view(self, name: str, /, *, database: str | None = None, force: bool = False) -> None:
        self.con.sql(f"DROP VIEW {'IF EXISTS ' * force}{self._quote_name(name, database)}")
