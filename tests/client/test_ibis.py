"""Ibis expressions give the same rows on coldq as on DuckDB."""

import datetime
from decimal import Context, Decimal
from random import Random

import ibis
import pandas
import pyarrow as pa
import pytest
from ibis import _

from harness.dataset import load_dataset, write_tables

START = datetime.datetime(2026, 1, 5, 14, 30)
TIMESTAMP = pandas.Timestamp("2026-01-05 14:30:00.123456789", tz="UTC")
WINDOW = {"group_by": "symbol", "order_by": "id"}
EXPRESSIONS = {
    "filter": lambda t, q: t.filter(_.symbol.isin(["A", "it's"]), _.size.between(2, 700), _.ts > START),
    "aggregates": lambda t, q: t.group_by("symbol").agg(
        n=_.count(),
        volume=_.size.sum(),
        large=_.size.sum(where=_.size > 500),
        mean=_.price.mean(),
        deviation=_.price.std(),
        median=_.price.median(),
        sizes=_.size.nunique(),
        fees=_.fee.sum(),
        last=_.price.last(order_by="id"),
        top=_.price.argmax(_.id),
        correlation=_.price.corr(_.size, how="pop"),
    ),
    "bars": lambda t, q: t.group_by("symbol", bar=_.ts.bucket(minutes=5)).agg(
        high=_.price.max(), q=_.price.quantile(0.9)
    ),
    "asof": lambda t, q: t.asof_join(q, on="ts", predicates="symbol").select("id", "bid"),
    "asof_tolerance": lambda t, q: t.asof_join(q, "ts", "symbol", tolerance=ibis.interval(seconds=20)).select(
        "id", "bid"
    ),
    "joins": lambda t, q: t.left_join(q, "id").anti_join(q.filter(_.bid > 50), "id").select("id", "bid"),
    "windows": lambda t, q: t.select(
        "id",
        lag=_.price.lag().over(**WINDOW),
        total=_.size.cumsum(**WINDOW),
        rank=ibis.row_number().over(**WINDOW),
        mean=_.price.mean().over(rows=(-3, 0), **WINDOW),
        centered=_.price - _.price.mean(),
    ),
    "times": lambda t, q: t.select(
        day=_.ts.date(),
        hour=_.ts.hour(),
        minute=_.ts.truncate("m"),
        later=_.ts + ibis.interval(seconds=5),
        text=_.ts.strftime("%H:%M"),
        weekday=_.ts.day_of_week.index(),
        epoch=_.ts.epoch_seconds(),
        age=_.ts.delta(ibis.literal(START), unit="second"),
        time=_.ts.time(),
    ),
    "strings": lambda t, q: t.select(
        lower=_.symbol.lower(),
        length=_.symbol.length(),
        part=_.symbol.substr(1, 2),
        match=_.symbol.re_search("^[AB]"),
        has=_.symbol.contains("'"),
        joined=_.symbol + "x",
        parts=_.symbol.split("'"),
        like=_.symbol.like("i%"),
    ),
    "numbers": lambda t, q: t.select(
        log=_.price.ln(),
        rounded=_.price.round(1),
        quotient=_.size // 7,
        rest=_.size % 7,
        filled=_.size.fill_null(0),
        label=ibis.cases((_.size > 500, "large"), else_="small"),
        clipped=_.price.clip(10, 20),
        fee=_.fee.cast("float64"),
    ),
    "sets": lambda t, q: (
        t.select("symbol").union(q.select("symbol"), distinct=True).difference(t.filter(_.id == 1).select("symbol"))
    ),
    "subquery": lambda t, q: t.filter(_.price > q.bid.mean().as_scalar(), _.id.isin(q.filter(_.bid < 40).id)),
    "top": lambda t, q: t.order_by(_.price.desc()).limit(5, offset=2),
    "counts": lambda t, q: t.symbol.value_counts(),
    "unnest": lambda t, q: t.group_by("symbol").agg(ids=_.id.collect(order_by="id")).select(id=_.ids[:2].unnest()),
    "pivot": lambda t, q: t.select("symbol", "size", odd=_.id % 2).pivot_wider(
        names_from="symbol", names=["A", "B"], values_from="size", values_agg="sum"
    ),
    "local": lambda t, q: t.join(ibis.memtable({"symbol": ["A"], "weight": [0.5]}), "symbol").select("id", "weight"),
}


@pytest.fixture(scope="module")
def frames():
    random, ids = Random(1), range(500)

    def create_table(**columns):
        times = [START + datetime.timedelta(seconds=second) for second in random.sample(range(5000), len(ids))]
        return pa.table({"id": ids, "symbol": random.choices(["A", "B", "it's"], k=len(ids)), "ts": times, **columns})

    trades = create_table(
        price=[random.uniform(1, 99) for _id in ids],
        size=[random.choice([None, random.randrange(1000)]) for _id in ids],
        fee=pa.array([Decimal(random.randrange(999)) / 100 for _id in ids], pa.decimal128(9, 2)),
    )
    return {"trades": trades, "quotes": create_table(bid=[random.uniform(1, 99) for _id in ids])}


@pytest.fixture(scope="module")
def backend(coldq, cloud, frames, tmp_path_factory):
    tables = load_dataset(cloud, write_tables(tmp_path_factory.mktemp("ibis"), frames, 2)).cloud
    # Ibis listed the entry points before the package was on the path.
    ibis.util.backend_entry_points.cache_clear()
    url = tables.variables["COLDQ_URL"].replace("s3://", "coldq://")
    return ibis.connect(f"{url}?env_file={tables.directory / 'env'}&timeout=120")


def list_sorted_rows(table):
    rows = [
        [round(value, 6) if isinstance(value, float) else value for value in row.values()] for row in table.to_pylist()
    ]
    return sorted(rows, key=repr)


@pytest.mark.parametrize("name", EXPRESSIONS)
def test_expression_matches_duckdb(backend, frames, name):
    expected = ibis.duckdb.connect().to_pyarrow(EXPRESSIONS[name](*map(ibis.memtable, frames.values())))
    actual = EXPRESSIONS[name](*map(backend.table, frames)).to_pyarrow()
    assert expected.num_rows > 0 and list_sorted_rows(actual) == list_sorted_rows(expected)


def test_preview_reads_only_its_rows(backend, monkeypatch):
    monkeypatch.setattr(ibis.options, "interactive", True)
    assert "symbol" in repr(backend.table("trades"))
    # Ibis asks for an eleventh row, to know whether more follow.
    assert backend.con.read_history(1)["row_count"].to_pylist() == [11]


def test_nanoseconds_and_large_integers_are_exact(backend):
    times = [TIMESTAMP, TIMESTAMP - pandas.Timedelta(1, "ns")]
    rows = pa.table({"ts": pa.array(times, pa.timestamp("ns", "UTC")), "n": [2**62 + 1, None]})
    table = backend.create_table("exact", rows)
    with pytest.raises(ibis.common.exceptions.UnsupportedOperationError, match="nanoseconds"):
        table.filter(_.ts >= TIMESTAMP.to_pydatetime(warn=False)).execute()
    assert table.filter(_.ts >= TIMESTAMP).count().execute() == 1
    assert table.filter(_.ts >= TIMESTAMP.floor("s")).count().execute() == 2
    assert table.filter(_.ts >= ibis.literal(str(TIMESTAMP)).cast("timestamp('UTC', 9)")).count().execute() == 1
    assert table.ts.cast("timestamp('UTC', 9)").max().execute() == TIMESTAMP
    assert table.order_by("ts").n.execute().tolist() == [pandas.NA, 2**62 + 1]


def test_tables_and_views_are_created_replaced_and_dropped(backend):
    name = 'my "fills"; --'
    table = backend.create_table(name, schema={"n": "int32", "fee": "decimal(9, 2)"})
    backend.insert(name, pa.table({"n": [1], "fee": [Decimal("0.07")]}))
    assert table.execute(decimals_as_floats=True).to_dict("list") == {"n": [1], "fee": [0.07]}
    table = backend.create_table(name, table.mutate(n=_.n + 1), overwrite=True)
    assert backend.create_view("doubled", table.select(n=_.n * 2)).n.sum().execute() == 4
    backend.drop_view("doubled")
    backend.drop_table(name)
    assert {name, "doubled"}.isdisjoint(backend.list_tables())
    with pytest.raises(ibis.common.exceptions.TableNotFound):
        backend.table(name)


def test_literal_and_parameter_keep_their_nanoseconds(backend):
    first = pandas.Timestamp("2026-01-05 14:30:00.000000500", tz="UTC")
    times = pa.array([first, first - pandas.Timedelta(1, "ns")], pa.timestamp("ns", "UTC"))
    table, parameter = backend.create_table("times", pa.table({"ts": times})), ibis.param("timestamp('UTC')")
    for bound in (first, first.to_datetime64(), ibis.timestamp(str(first)), parameter):
        assert table.filter(_.ts >= bound).count().execute(params={parameter: first}) == 1
    assert backend.create_view("later", table.filter(_.ts >= first)).count().execute() == 1
    assert table.select(bound=ibis.literal(first)).bound.max().execute() == first
    with pytest.raises(ibis.common.exceptions.UnsupportedOperationError, match="nanoseconds"):
        backend.create_view("cut", table.filter(_.ts >= TIMESTAMP.to_pydatetime(warn=False)))


def test_columns_of_a_replaced_table_keep_their_names(backend):
    backend.raw_sql("CREATE TABLE best AS SELECT 10 AS bid, 11 AS ask, 5 AS size; CREATE TABLE copy AS FROM best")
    best, query, expected = backend.table("best"), backend.sql("SELECT * FROM best"), {"bid": 10, "ask": 11, "size": 5}
    backend.raw_sql("CREATE OR REPLACE TABLE best AS SELECT 11 AS ask, 10 AS bid, 5 AS size")
    backend.insert("copy", best)
    tables = [best, best.limit(1), best.filter(best.rowid() >= 0), query, backend.table("copy").union(best)]
    for table in [
        *tables,
        best.alias("b").sql("SELECT * FROM b"),
        best.sample(1.0, seed=1),
        best.drop("size").mutate(size=5),
    ]:
        rows = table.to_pyarrow().to_pylist()
        assert rows and all(row == expected for row in rows), ibis.to_sql(table)


def test_columns_of_a_replaced_table_keep_their_names_beside_rowid(backend):
    backend.raw_sql("CREATE TABLE book AS SELECT 10 AS bid, 11 AS ask")
    book = backend.table("book")
    backend.raw_sql("CREATE OR REPLACE TABLE book AS SELECT ask, bid FROM book")
    first = book.filter(book.rowid() == 0)
    readers = [book, book.limit(1), book.distinct(), book.view(), book.sample(1.0, seed=1), book.drop_null()]
    readers += [
        book.order_by("bid"),
        book.alias("b").sql("FROM b"),
        book.limit(book.count()),
        book.semi_join(first, "bid"),
    ]
    for reader in readers:
        for union in (first.union(reader), reader.union(first)):
            assert union.to_pyarrow().to_pylist() == [{"bid": 10, "ask": 11}] * 2, ibis.to_sql(union)


def test_value_of_a_replaced_table_is_not_cut_to_the_former_type(backend):
    backend.raw_sql("CREATE TABLE events AS SELECT DATE '2026-01-05' AS day, TIME '09:30' AS at, 7 AS code, true AS n")
    events, time = backend.table("events"), datetime.datetime(2026, 1, 5, 9, 30)
    dates = events.select(
        later=_.day + ibis.interval(days=1),
        earlier=_.day - ibis.interval(months=1),
        month=_.day.truncate("M"),
        parsed=_.day.strftime("%d.%m.%Y").as_date("%d.%m.%Y"),
        date=_.day.cast("timestamp").date(),
    )
    assert set(dates.to_pyarrow().schema.types) == {pa.date32()}
    backend.raw_sql(
        "CREATE OR REPLACE TABLE events AS SELECT $1 AS day, $1 AS at, '007' AS code, 5 AS n", params=[time]
    )
    for expression in (events, events.day + ibis.interval(days=1)):
        with pytest.raises(ValueError, match="has a time of day"):
            expression.execute()
    assert events.drop("day").to_pyarrow().to_pylist() == [{"at": time, "code": "007", "n": 5}]


def test_sql_needs_no_aliases(backend):
    source = "FROM (VALUES ('AAPL', 100)) AS t(symbol, size) -- comment"
    query = backend.sql(f"SELECT substr(symbol, 1, 1), size::VARCHAR, symbol ~ '^A' {source}")
    backend.create_table("copied", query)
    backend.insert("copied", query)
    for table in [query, query.limit(1), query.alias("q").sql("FROM q"), backend.table("copied").distinct()]:
        assert table.execute().values.tolist() == [["A", "100", True]]
    assert backend.table("copied").count().execute() == 2


def test_schema_of_sql_matches_by_name_or_else_by_position(backend):
    text = "SELECT 1 AS bid, '2026-01-05' AS day;"
    for schema in [{"day": "date", "bid": "int64"}, {"n": "int64", "date": "date"}]:
        expected = {name: 1 if dtype == "int64" else datetime.date(2026, 1, 5) for name, dtype in schema.items()}
        assert backend.sql(text, schema=schema).to_pyarrow().to_pylist() == [expected]
    for schema in [{"day": "int64", "other": "date"}, {"n": "int64"}]:
        with pytest.raises(ibis.common.exceptions.IbisInputError):
            backend.sql(text, schema=schema)


@pytest.mark.parametrize("fraction", ["5", "123456000"])
def test_timestamp_with_whole_microseconds_is_compared_with_nanoseconds(backend, fraction):
    text = f"2026-01-05 14:30:00.{fraction}Z"
    times = [pandas.Timestamp(text) + pandas.Timedelta(offset, "ns") for offset in (-1, 0, 1)]
    table = backend.create_table(f"times_{fraction}", pa.table({"ts": pa.array(times, pa.timestamp("ns", "UTC"))}))
    for bound in (pandas.Timestamp(text), times[1], times[1].to_datetime64(), ibis.timestamp(text)):
        assert table.filter(_.ts > bound).count().execute() == 1


def test_insert_does_not_swap_columns_whose_names_match(backend):
    table = backend.create_table("spreads", schema={"bid": "int64", "ask": "int64", "size": "int64"})
    backend.insert("spreads", {"Ask": [11], "Bid": [10], "size": [5]})
    with pytest.raises(ibis.common.exceptions.IbisInputError, match="neither by name nor by position"):
        backend.insert("spreads", {"ask": [11], "bid": [10], "quantity": [5]})
    assert table.to_pyarrow().to_pylist() == [{"bid": 10, "ask": 11, "size": 5}]


def test_arithmetic_is_not_cast_to_the_type_of_an_operand(backend):
    table = backend.sql("""SELECT 3.1307::DECIMAL(12, 4) AS price, 0.125::DOUBLE AS weight, DATE '2026-01-05' AS day,
        TIMESTAMP '2026-01-05 14:30:11.591259' AS ts, TIMESTAMP '2026-01-05 14:30:11.590864' AS venue_ts""")
    columns = {
        "half": (_.price * 0.5, Decimal("1.56535")),
        "square": (_.price * _.price, Decimal("9.80128249")),
        "weighted": (_.price * _.weight, 3.1307 / 8),
        "latency": (_.ts - _.venue_ts, datetime.timedelta(microseconds=395)),
        "age": (_.day - datetime.date(2026, 1, 2), datetime.timedelta(days=3)),
        "seconds": (_.ts.epoch_seconds(), 1767623411),
    }
    result = table.select(**{name: column for name, (column, _expected) in columns.items()})
    expected = [{name: value for name, (_column, value) in columns.items()}]
    assert result.execute().to_dict("records") == next(result.to_pandas_batches()).to_dict("records") == expected
    assert result.to_pyarrow().to_pylist() == result.to_polars().to_dicts() == expected
    assert result.half.max().to_pyarrow().as_py() == result.half.to_polars()[0] == expected[0]["half"]


@pytest.mark.parametrize(
    "call",
    [
        lambda backend: backend.insert("kept", {"n": [7, "n/a"]}),
        lambda backend: backend.create_table("other", {"n": [7, "n/a"]}),
        lambda backend: backend.table("kept").n.cast("string").convert_base(2, 10).execute(),
    ],
    ids=["insert", "create_table", "execute"],
)
def test_error_of_the_backend_fails_the_transaction(coldq, backend, call):
    backend.raw_sql("CREATE OR REPLACE TABLE kept AS SELECT 1 AS n")
    backend.raw_sql("BEGIN")
    backend.raw_sql("DELETE FROM kept")
    with pytest.raises((TypeError, ValueError, ibis.common.exceptions.IbisError)):
        call(backend)
    with pytest.raises(coldq.Error, match="transaction"):
        backend.raw_sql("COMMIT")
    assert backend.table("kept").count().execute() == 1


@pytest.mark.parametrize("kind", ["table", "view"])
def test_error_after_a_creation_names_its_commit(coldq, backend, monkeypatch, kind):
    def fail_listing(*arguments):
        raise coldq.OperationalError("the store is down")

    trades = backend.table("trades")
    monkeypatch.setattr(backend.con, "list_tables", fail_listing)
    with pytest.raises(coldq.OperationalError, match=f"committed before this exception: .*{kind} `noted_{kind}`"):
        getattr(backend, f"create_{kind}")(f"noted_{kind}", trades)


def test_url_with_a_path_needs_a_bucket(backend):
    with pytest.raises(ValueError, match="write coldq://bucket/prefix"):
        ibis.connect("coldq:///bucket/prefix")


@pytest.mark.parametrize("text", ["0.00025", "99.9999", "-1E-20", "1E+20", "0", "2.50000"])
def test_decimal_literal_keeps_its_digits(backend, text):
    prices, value = backend.sql("SELECT 100.0000::DECIMAL(12, 4) AS price"), Decimal(text)
    row = prices.select(total=_.price + value, is_higher=_.price > value).to_pyarrow().to_pylist()[0]
    assert row == {"total": 100 + value, "is_higher": value < 100}


@pytest.mark.parametrize("text", ["0.123456789012", "-1.0001", "1E-15"])
@pytest.mark.parametrize("price", ["123456.78", "9999999999999999.99"])
def test_decimal_literal_with_a_large_scale_widens_a_product(backend, price, text):
    prices = backend.sql(f"SELECT {price}::DECIMAL(18, 2) AS price")
    product = prices.select(product=_.price * Decimal(text)).to_pyarrow()[0][0].as_py()
    assert product == Context(prec=38).multiply(Decimal(price), Decimal(text))


@pytest.mark.parametrize("value", [Decimal("1E-39"), Decimal.from_float(0.1), Decimal(f"2.{'0' * 40}1")])
def test_decimal_literal_that_no_type_holds_is_refused(backend, value):
    price = backend.sql("SELECT 2.00::DECIMAL(18, 2) AS price").price
    for expression in [ibis.literal(value), price < value, price.isin([value])]:
        with pytest.raises(ibis.common.exceptions.IbisInputError, match="more than 38 digits"):
            backend.execute(expression)


def test_decimal_literal_with_38_digits_is_exact(backend):
    value = Decimal("0." + "123456789" * 4 + "12")
    assert backend.execute(ibis.literal(value)) == value


@pytest.mark.parametrize("value", ["'10:00:00.000000001'::TIME_NS", "TIME '24:00'"])
def test_scalar_time_that_python_cannot_hold_is_refused(backend, value):
    with pytest.raises(ValueError, match="to_arrow"):
        backend.sql(f"SELECT {value} AS t").t.max().execute()


def test_create_table_returns_its_own_rows_beside_a_temporary_table(backend):
    assert backend.create_table("Hidden", {"a": [1, 2]}, temp=True).a.to_list() == [1, 2]
    assert backend.create_table("hidden", {"a": [7]}).a.to_list() == [7]


@pytest.mark.parametrize("time_zone", ["UTC", "America/New_York"])
def test_fetched_start_of_a_bar_selects_that_bar(backend, time_zone):
    ticks = backend.sql(
        "SELECT (TIMESTAMPTZ '2026-01-05 14:30Z' + to_minutes(i))::TIMESTAMPTZ_NS AS ts, i FROM range(390) r(i)"
    )
    for start in [ticks.ts.truncate("m"), ticks.ts.bucket(minutes=5)]:
        bars = ticks.mutate(start=start)
        first_start = bars.start.min().execute(time_zone=time_zone)
        assert bars.filter(bars.start == first_start).i.min().execute(time_zone=time_zone) == 0
        assert first_start.hour == ticks.ts.min().hour().execute(time_zone=time_zone)
        assert (first_start.tzinfo is None) == (time_zone == "UTC")


@pytest.mark.parametrize("name", ["zoned", "objects", "naive", "categories"])
def test_frame_with_nanoseconds_is_refused_with_a_remedy_that_keeps_them(backend, name):
    times = {
        "zoned": [TIMESTAMP] * 2,
        "objects": [TIMESTAMP.tz_convert(zone) for zone in ["America/New_York", "Europe/London"]],
        "naive": [TIMESTAMP.tz_localize(None)] * 2,
        "categories": pandas.Categorical([TIMESTAMP] * 2),
    }
    frame, table_name = pandas.DataFrame({"ts": times[name]}), f"{name}_nanosecond_ticks"
    table = backend.create_table(table_name, pa.table(pandas.DataFrame({"ts": [TIMESTAMP]})))
    for source in [frame, ibis.memtable(frame).filter(ibis._.ts.notnull())]:
        with pytest.raises(ibis.common.exceptions.IbisInputError, match=r"has nanoseconds.*memtable"):
            backend.insert(table_name, source)

    type_name = "timestamp(9)" if name == "naive" else "timestamp('UTC', 9)"
    backend.insert(table_name, ibis.memtable(frame, schema={"ts": type_name}))

    assert table.ts.to_list() == [TIMESTAMP] * 3


@pytest.mark.parametrize(
    ("value", "type_name", "expression"),
    [([TIMESTAMP], "array<{}>", "ts[1]"), ({"time": TIMESTAMP}, "struct<time: {}>", "ts.time")],
    ids=["list", "struct"],
)
def test_nested_nanoseconds_of_a_frame_need_a_schema(backend, value, type_name, expression):
    frame = pandas.DataFrame({"ts": [value, None]})
    with pytest.raises(ibis.common.exceptions.IbisInputError, match=r"has nanoseconds.*schema"):
        backend.create_table("nested_ticks", frame, overwrite=True)

    rows = ibis.memtable(frame, schema={"ts": type_name.format("timestamp('UTC', 9)")})
    backend.create_table("nested_ticks", rows, overwrite=True)

    assert backend.con.sql(f"SELECT epoch_ns({expression}) FROM nested_ticks").to_rows() == [
        (TIMESTAMP.value,),
        (None,),
    ]


@pytest.mark.parametrize(
    ("value", "type_name"),
    [({"a": TIMESTAMP}, "map<string, timestamp('UTC')>"), ((1, TIMESTAMP), "struct<n: int64, time: timestamp('UTC')>")],
    ids=["map", "tuple"],
)
def test_nanoseconds_are_refused_for_a_declared_type_without_them(backend, value, type_name):
    with pytest.raises(ibis.common.exceptions.IbisInputError, match="has nanoseconds"):
        backend.execute(ibis.memtable(pandas.DataFrame({"ts": [value]}), schema={"ts": type_name}))


def test_arrow_backed_times_are_not_converted_to_python(backend):
    """Python has no year 294,247."""
    times = pa.array([[2**63 - 1]], pa.list_(pa.timestamp("us", "UTC")))
    frame = pa.table({"times": times, "day": pa.array([0], pa.date32())}).to_pandas(types_mapper=pandas.ArrowDtype)
    rows = ibis.memtable(frame, schema={"times": "array<timestamp('UTC', 6)>", "day": "timestamp"})
    assert backend.execute(rows.count()) == 1
