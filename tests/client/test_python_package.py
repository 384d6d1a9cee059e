"""The Python package, against a running cloud."""

import signal
import sys
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, date, datetime, timedelta
from decimal import Decimal

import duckdb
import pandas
import polars
import pyarrow as pa
import pytest

from harness.process import REPOSITORY_DIRECTORY, wait_until

SAMPLES_SQL = "SELECT * FROM samples ORDER BY id"


def test_nanoseconds_decimals_and_large_integers_survive_every_conversion(connection, samples):
    result = connection.sql(SAMPLES_SQL)
    assert result.to_arrow().equals(samples)
    assert result.to_polars().equals(polars.DataFrame(samples))
    assert duckdb.from_arrow(result).count("*").fetchall() == [(4,)]
    first_row = result.to_pandas().iloc[0]
    assert first_row["ts"].value == 1_767_623_400_123_456_789
    assert (first_row["price"], first_row["size"]) == (Decimal("12345678901234.5678"), 2**62 + 1)


def test_intervals_become_durations_unless_they_have_months(connection):
    result = connection.sql("SELECT ts - TIMESTAMPTZ '2026-01-04 14:30:00+00' AS age FROM samples ORDER BY id LIMIT 3")
    expected = [86_400_123_456_789, 1 - 1_767_537_000 * 10**9]
    assert [age.value for age in result.to_pandas()["age"].dropna()] == expected
    assert result.to_polars()["age"].dt.total_nanoseconds().to_list() == [*expected, None]
    with pytest.raises(ValueError, match="months"):
        connection.sql("SELECT INTERVAL 1 MONTH AS age").to_pandas()


def test_batches_stream_in_order(connection):
    batches = list(connection.sql("SELECT n FROM numbers ORDER BY n", workers=4).to_batches())
    assert len(batches) > 4
    assert pa.Table.from_batches(batches)["n"].to_pylist() == list(range(200_000))


def test_empty_result_keeps_its_columns(connection, samples):
    assert connection.sql("SELECT * FROM samples WHERE id < 0").to_arrow().equals(samples.slice(0, 0))


@pytest.mark.parametrize(
    "value",
    [
        "x'; DROP TABLE samples; --",
        2**70,
        Decimal("-1.2300"),
        0.1,
        True,
        None,
        b"\x00\xff",
        date(2026, 1, 5),
        datetime(2026, 1, 5, 14, 30, tzinfo=UTC),
        pandas.Timestamp("2026-01-05 09:30:00.123456789", tz="America/New_York"),
        ["A", "B"],
    ],
    ids=repr,
)
def test_parameter_comes_back_unchanged(connection, value):
    assert connection.sql("SELECT ? AS value", [value]).to_arrow()["value"].to_pylist() == [value]


@pytest.mark.parametrize(
    "create_list",
    [list, set, pandas.Series, pandas.Index, pandas.array, lambda times: polars.from_pandas(pandas.Series(times))],
)
def test_collection_binds_as_a_list_with_nanoseconds(connection, create_list):
    times = [pandas.Timestamp(unix_ns, tz="UTC") for unix_ns in (0, 1_767_623_400_123_456_789)]
    result = connection.sql("SELECT id FROM samples WHERE ts IN ? ORDER BY id", [create_list(times)])
    assert result.fetchall() == [(1,), (4,)]


def test_local_table_keeps_its_times(connection):
    time = pandas.Timestamp("2026-01-05 14:30:00.123456789")
    series = pandas.Series([7], [time], name="n")
    lazy_frame = polars.from_pandas(series.reset_index()).lazy()
    for table in [series, lazy_frame, [{"index": time, "n": 7}], {"index": [time], "n": [7]}]:
        assert connection.sql("SELECT index, n FROM t", tables={"t": table}).to_rows() == [(time, 7)]
    with pytest.raises(TypeError, match="to_timestamp"):
        connection.sql("FROM t", tables={"t": pandas.Series([pandas.Period("2026-01")])})


def test_pandas_gets_sums_as_integers_and_decimals_as_floats_on_request(connection):
    result = connection.sql("SELECT sum(id) AS small, 2 * sum(size) AS large, 0.3 AS price FROM samples")
    assert result.to_pandas().iloc[0].tolist() == [10, 2**63, Decimal("0.3")]
    frame = result.to_pandas(decimals_as_floats=True)
    assert frame.dtypes.tolist() == ["int64", "float64", "float64"] and frame["price"][0] == 0.3


def test_named_parameters_filter_to_the_nanosecond(connection):
    sql = "SELECT id FROM samples WHERE ts = $time + $offset AND price > $price"
    time = pandas.Timestamp("2026-01-05 14:29:00.123456789", tz="UTC")
    parameters = {"time": time, "offset": timedelta(minutes=1), "price": Decimal("12345678901234.5677")}
    assert connection.sql(sql, parameters).to_arrow()["id"].to_pylist() == [1]


@pytest.mark.parametrize("create_frame", [dict, pa.table, pandas.DataFrame, polars.DataFrame])
def test_local_frame_joins_a_catalog_table_and_is_deleted(connection, tables, create_frame):
    orders = create_frame({"order_id": ["x", "y", None], "n": [7, 199_999, 200_000]})
    sql = "SELECT order_id, n FROM orders JOIN numbers USING (n) ORDER BY n"
    rows = connection.sql(sql, tables={"Orders": orders}, workers=4).to_arrow().to_pydict()
    assert rows == {"order_id": ["x", "y"], "n": [7, 199_999]}
    assert [key for key in tables.list_scratch_keys() if key.endswith(".parquet")] == []


def test_registered_frame_keeps_its_index_and_hides_a_catalog_table(connection, samples):
    frame = connection.sql(SAMPLES_SQL).to_pandas().set_index("id")
    connection.register_table("numbers", frame)
    sql = "SELECT id, ts, price, size, note, ratio FROM numbers ORDER BY id"
    assert connection.sql(sql).to_arrow().equals(samples)


@pytest.mark.parametrize("create_frame", [dict, pandas.DataFrame, polars.DataFrame])
def test_durations_of_a_local_frame_are_intervals(connection, create_frame):
    waits = create_frame({"id": [1, 2, 3], "wait": [timedelta(days=1, microseconds=5), timedelta(seconds=-90), None]})
    sql = "SELECT (TIMESTAMP '2026-01-05' + wait)::VARCHAR AS deadline FROM waits ORDER BY id"
    deadlines = connection.sql(sql, tables={"waits": waits}).to_arrow()["deadline"].to_pylist()
    assert deadlines == ["2026-01-06 00:00:00.000005", "2026-01-04 23:58:30", None]


def test_result_with_intervals_is_queried_as_a_table(connection):
    sql = "SELECT span, [span] AS spans FROM (VALUES (INTERVAL '1 month -2 days 3 microseconds'), (NULL)) rows(span)"
    table_name = connection.sql(sql).table_name
    rows = connection.sql(f"SELECT span::VARCHAR AS text, spans[1] = span AS is_equal FROM {table_name} ORDER BY span")
    assert rows.to_arrow().to_pydict() == {"text": ["1 month -2 days 00:00:00.000003", None], "is_equal": [True, None]}


def test_result_is_found_by_id_and_queried_as_a_table(connection, samples):
    result = connection.get_result(connection.submit_query(SAMPLES_SQL))
    assert result.to_arrow().equals(samples)
    assert connection.sql(f"SELECT sum(id) AS total FROM {result.table_name}").to_arrow()["total"].to_pylist() == [10]
    assert result.query_id in connection.read_history()["query_id"].to_pylist()
    assert connection.cancel_query(result.query_id) is False


def test_threads_share_a_connection(connection):
    def count_rows(limit):
        return connection.sql("SELECT count(*) FROM numbers WHERE n < ?", [limit]).to_arrow()[0][0].as_py()

    with ThreadPoolExecutor(4) as executor:
        assert list(executor.map(count_rows, range(8))) == list(range(8))


def test_explain_gives_text_and_a_timeline(connection, tmp_path):
    assert "Estimate: " in repr(connection.sql(f"EXPLAIN {SAMPLES_SQL}"))
    result = connection.sql(f"EXPLAIN ANALYZE {SAMPLES_SQL}")
    result.write_timeline(tmp_path / "timeline.html")
    assert result.query_id in (tmp_path / "timeline.html").read_text()


def test_errors_have_types_and_name_their_cause(coldq, connection):
    with pytest.raises(coldq.Error, match="missing_table"):
        connection.sql("SELECT * FROM missing_table")
    with pytest.raises(coldq.CostLimitError, match="max_cost"):
        connection.sql(SAMPLES_SQL, max_cost=connection.estimate_query(SAMPLES_SQL)["cost_dollars"] / 2)
    with pytest.raises(coldq.Error, match="column `wait`"):
        union = pa.UnionArray.from_sparse(pa.array([0], pa.int8()), [pa.array([1])])
        connection.sql("SELECT * FROM waits", tables={"waits": {"wait": union}})
    with pytest.raises(TypeError, match=r"parameter \$1"):
        connection.sql("SELECT ?", [object()])
    with pytest.raises(TypeError, match="worker_count"):
        connection.sql("SELECT 1", worker_count=2)
    with pytest.raises(TypeError, match="timeout='5m' is not a number"):
        connection.sql("SELECT 1", timeout="5m")
    with pytest.raises(coldq.Error, match="has 1 positional parameters, but 2 values"):
        connection.sql("SELECT count(*) FROM numbers WHERE n IN (?)", [1, 2])


def test_notebook_preview_has_the_first_rows_as_text(connection):
    page = connection.sql("""SELECT n, '<b>' AS "<i>", NULL AS c FROM numbers ORDER BY n""")._repr_html_()
    assert page.count("<tr>") == 11 and "200,000 rows" in page
    assert "<th>&lt;i&gt;</th>" in page and "<td>9</td><td>&lt;b&gt;</td><td>NULL</td>" in page


def test_exception_in_the_progress_callback_cancels_the_query(connection, endless_sql):
    def stop_at_first_progress(progress):
        raise LookupError(progress)

    with pytest.raises(LookupError) as caught:
        connection.sql(endless_sql, workers=2, progress=stop_at_first_progress)
    assert max(stage.task_count for stage in caught.value.args[0].stages) == 2
    assert connection.read_history(1)["status"].to_pylist() == ["cancelled"]


def test_keyboard_interrupt_cancels_the_query(connection, package_path, start_process, endless_sql):
    sql = f"{endless_sql} -- keyboard interrupt"
    program = f"import coldq; coldq.connect().sql({sql!r}, workers=2)"
    process = start_process(sys.executable, "-c", program, variables={"PYTHONPATH": str(package_path)})
    wait_until(lambda: connection.read_history(1)["sql"].to_pylist() == [sql], "the query is launched")
    process.send_signal(signal.SIGINT)
    assert "KeyboardInterrupt" in process.communicate(timeout=60)[1]
    assert connection.read_history(1)["status"].to_pylist() == ["cancelled"]


def test_example_study_prints_three_tiers_and_writes_a_plot(ticks_by_layout, package_path, start_process, tmp_path):
    variables = {**ticks_by_layout["sorted"].cloud.variables, "PYTHONPATH": str(package_path)}
    script_path = REPOSITORY_DIRECTORY / "examples/effective_spreads.py"
    process = start_process(sys.executable, script_path, "--output", tmp_path / "plot.png", variables=variables)
    stdout, stderr = process.communicate(timeout=300)
    assert process.returncode == 0, stderr
    assert all(tier in stdout for tier in ("top 2%", "next 18%", "other 80%"))
    assert (tmp_path / "plot.png").read_bytes().startswith(b"\x89PNG")


def test_dates_compare_with_text_and_integer_sums_are_integers(connection):
    assert (connection.sql("SELECT DATE '2026-01-05' AS d").df().d == "2026-01-05").all()
    [(total, missing)] = connection.sql("SELECT sum(id), sum(id) FILTER (id < 0) FROM samples").fetchall()
    assert (type(total), total, missing) == (int, 10, None)
