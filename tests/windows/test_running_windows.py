"""Functions that carry a state through a partition give the same results however chunks and cells divide it."""

import numpy as np
import pandas as pd
import pyarrow as pa
import pytest

from harness.comparison import assert_tables_equal
from harness.dataset import LAYOUTS, load_dataset, write_tables
from harness.process import CommandError

ROW_COUNT = 60_000
VENUES = ["ARCX", "BATS", "EDGX", "IEXG", "MEMX", "XBOS", "XNAS", "XNYS"]
FRAMES = ["", "ROWS UNBOUNDED PRECEDING", "ROWS BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING"]


def create_updates(layout):
    """One symbol has most rows. Times tie, and every other column has NULLs. `id` is the row order."""
    random = np.random.default_rng(1)

    def add_nulls(values):
        return pa.array(values, mask=random.random(ROW_COUNT) < 0.05)

    table = pa.table(
        {
            "symbol": np.where(random.random(ROW_COUNT) < 0.7, 20, random.geometric(0.2, ROW_COUNT)),
            "ts": pa.array(np.sort(random.integers(0, ROW_COUNT // 2, ROW_COUNT)) * 1000, pa.timestamp("us")),
            "venue": add_nulls(np.char.add("a long venue name ", random.geometric(0.5, ROW_COUNT).astype(str))),
            "bid": add_nulls(random.integers(-5, 5, ROW_COUNT)),
            "size": add_nulls(random.integers(1, 1000, ROW_COUNT)),
        }
    )
    table = table.sort_by("symbol") if layout == "sorted" else table
    return table.append_column("id", pa.array(range(ROW_COUNT)))


@pytest.fixture(scope="module", params=LAYOUTS)
def updates(request, cloud, tmp_path_factory):
    table = create_updates(request.param)
    return load_dataset(cloud, write_tables(tmp_path_factory.mktemp("updates"), {"updates": table}, 12)), table


def summarize_book(rows):
    quotes = sorted((row for row in rows if row["bid"] is not None), key=lambda row: row["id"])
    summary = {"total": sum(row["size"] or 0 for row in rows) or None}
    for select in (max, min):
        best = select(quotes, key=lambda row: row["bid"], default={"bid": None, "venue": None})
        size = sum(row["size"] or 0 for row in quotes if row["bid"] == best["bid"]) or None
        name = select.__name__
        summary |= {f"{name}_bid": best["bid"], f"{name}_venue": best["venue"], f"{name}_size": size}
    return summary


@pytest.mark.parametrize("frame", FRAMES)
def test_functions_of_latest_values_equal_an_order_book(updates, frame):
    dataset, table = updates
    books, expected, last_peers, rows = {}, [], {}, table.to_pylist()
    for row in rows:
        book = books.setdefault(row["symbol"], {})
        previous_rows = list(book.values())
        book[row["venue"]] = row
        expected.append(summarize_book(previous_rows if "1 PRECEDING" in frame else book.values()))
        last_peers[row["symbol"], row["ts"]] = expected[-1]
    if not frame:
        expected = [last_peers[row["symbol"], row["ts"]] for row in rows]
    calls = [
        f"""{name}_of_latest(bid, venue) OVER w AS {name}_bid,
            arg_{name}_of_latest(venue, bid::DECIMAL(30, 2), venue) OVER w AS {name}_venue,
            (sum_at_{name}_of_latest(size, bid, venue) OVER w)::BIGINT AS {name}_size"""
        for name in ("max", "min")
    ]
    sql = f"""SELECT sum_of_latest(size::DOUBLE, venue) OVER w AS total, {", ".join(calls)}
        FROM updates WINDOW w AS (PARTITION BY symbol ORDER BY ts {frame}) ORDER BY id"""
    for worker_count in (1, 9):
        actual = dataset.cloud.run_query(sql, worker_count=worker_count).table.to_pylist()
        assert [pair for pair in zip(actual, expected, strict=True) if pair[0] != pair[1]][:1] == []


@pytest.mark.parametrize("frame", FRAMES)
@pytest.mark.parametrize(
    "calls",
    [
        ["stddev(size + 1e6)", "covar_pop(size, bid)", "var_pop(0.1::DOUBLE) FILTER (bid > 3)", "avg(size)"],
        ["max(venue)", "bit_xor(size)", "min(bid)", "count(bid)", "rank()", "dense_rank()", "fsum(size)"],
        ["arg_max(venue, id) FILTER (bid = 1)", "arg_min(size, (bid * 100000 + id)::INT)", "max(ts) FILTER (bid = 2)"],
    ],
)
def test_running_aggregates_equal_reference(updates, calls, frame):
    columns = ", ".join(f"{call} OVER w AS result_{index}" for index, call in enumerate(calls))
    for ordering in ("ts", "ts DESC"):
        window = f"PARTITION BY symbol ORDER BY {ordering}{', id' * bool(frame)} {frame}"
        for worker_count in (1, 9):
            updates[0].check_query(
                f"SELECT id, {columns} FROM updates WINDOW w AS ({window})", worker_count=worker_count
            )


@pytest.mark.parametrize("worker_count", [1, 9])
def test_ewm_mean_equals_pandas(updates, worker_count):
    dataset, table = updates
    sql = """SELECT ewm_mean(size, 2.5) OVER w AS short, ewm_mean(size, halflife := 9000) OVER w AS long,
            ewm_mean(size, 40 IGNORE NULLS) OVER w AS dense, ewm_mean(size, INTERVAL 2 SECOND) OVER w AS timed
        FROM updates WINDOW w AS (PARTITION BY symbol ORDER BY ts) ORDER BY id"""
    actual = dataset.cloud.run_query(sql, worker_count=worker_count).table.to_pandas()
    for _, rows in table.to_pandas().groupby("symbol"):
        for name, options in {
            "short": {"halflife": 2.5},
            "long": {"halflife": 9000},
            "dense": {"halflife": 40, "ignore_na": True},
            "timed": {"halflife": pd.Timedelta(seconds=2), "times": rows.ts.astype("datetime64[ns]")},
        }.items():
            np.testing.assert_allclose(actual[name][rows.index], rows["size"].ewm(**options).mean(), 1e-9, err_msg=name)


@pytest.mark.parametrize("worker_count", [1, 9])
def test_ewm_mean_ignores_nulls_as_pandas_does(updates, worker_count):
    dataset, table = updates
    sql = """SELECT ewm_mean(value, 3 IGNORE NULLS) OVER w AS by_rows,
            ewm_mean(value, INTERVAL 2 SECOND IGNORE NULLS) OVER w AS by_time
        FROM (SELECT *, CASE id % 7 WHEN 0 THEN 'inf' WHEN 1 THEN 'nan' ELSE size::DOUBLE END AS value FROM updates)
        WINDOW w AS (PARTITION BY symbol ORDER BY ts) ORDER BY id"""
    actual = dataset.cloud.run_query(sql, worker_count=worker_count).table.to_pandas()
    for _, rows in table.to_pandas().groupby("symbol"):
        values = rows["size"].astype(float).mask(rows.id % 7 == 0, np.inf).mask(rows.id % 7 == 1)
        by_time = {"halflife": pd.Timedelta(seconds=2), "times": rows.ts.astype("datetime64[ns]")}
        for name, options in {"by_rows": {"halflife": 3}, "by_time": by_time}.items():
            expected = values.ewm(ignore_na=True, **options).mean()
            np.testing.assert_allclose(actual[name][rows.index], expected, 1e-9, err_msg=name)


def test_ignore_nulls_after_a_call_may_precede_a_filter(cloud):
    sql = """SELECT max_of_latest(nullif(i, 2), abs(i % 2) IGNORE NULLS) FILTER (WHERE (i <> 1)) OVER (ORDER BY i)
        FROM range(4) r(i) ORDER BY i"""
    assert cloud.run_query(sql).table.column(0).to_pylist() == [0, 0, 0, 3]


def test_effective_spread_against_best_quote_moves_no_quotes(ticks):
    def list_latest(column):
        return ", ".join(f"last_value(CASE WHEN venue = '{v}' THEN {column} END IGNORE NULLS) OVER w" for v in VENUES)

    sql = """WITH best AS (SELECT symbol, ts, {} AS bid, {} AS ask FROM quotes
            WINDOW w AS (PARTITION BY symbol ORDER BY ts, venue_ts, bid, ask) {})
        SELECT t.venue, sum(abs(2 * t.price - q.bid - q.ask)) AS spread
        FROM trades t ASOF JOIN best q USING (symbol, ts) GROUP BY ALL"""
    plain_calls = [f"greatest({list_latest('bid')})", f"least({list_latest('ask')})"]
    last_row_filter = "QUALIFY lead(ts) OVER w IS DISTINCT FROM ts"
    ticks.check_query(sql.format(*plain_calls, last_row_filter), worker_count=8)
    results = [
        ticks.cloud.run_query(sql.format(*calls, ""), worker_count=worker_count)
        for calls in (plain_calls, ["max_of_latest(bid, venue) OVER w", "min_of_latest(ask, venue) OVER w"])
        for worker_count in (1, 8)
    ]
    for result in results:
        assert_tables_equal(result.table, results[0].table)
        assert result.statistics["bytes_exchanged"] < 2 * 450_000


BOUND = "ts < TIMESTAMPTZ '2026-01-05 12:00:00-05'"


@pytest.mark.parametrize("condition", [BOUND, "date = '2026-01-06'"])
def test_filter_prunes_through_best_quotes(ticks, condition):
    view = "SELECT *, max_of_latest(bid, venue) OVER (PARTITION BY date, symbol ORDER BY ts) AS best FROM quotes"
    whole = ticks.cloud.run_query(f"SELECT sum(best) FILTER ({condition}) AS total FROM ({view})")
    pruned = ticks.cloud.run_query(f"SELECT sum(best) AS total FROM ({view}) WHERE {condition}")
    assert_tables_equal(pruned.table, whole.table)
    assert pruned.statistics["bytes_scanned"] < 0.4 * whole.statistics["bytes_scanned"]


@pytest.mark.parametrize(
    "call",
    [
        "lag(size, -3) OVER (ORDER BY ts, id)",
        "ntile(7) OVER (ORDER BY ts, id)",
        "cume_dist() OVER (ORDER BY ts)",
        "sum(size) OVER (ORDER BY ts DESC)",
        "sum(size) OVER (ORDER BY ts, id ROWS BETWEEN 1 PRECEDING AND 9 FOLLOWING)",
    ],
)
def test_upper_bound_stays_above_a_window_that_reads_later_rows(updates, call):
    updates[0].check_query(f"FROM (SELECT id, ts, {call} AS x FROM updates) WHERE ts < '1970-01-01 00:00:01'")


@pytest.mark.parametrize("partitioning", ["", "PARTITION BY symbol", "PARTITION BY symbol, venue"])
@pytest.mark.parametrize(
    "frame",
    [
        "ts RANGE INTERVAL 15 SECOND PRECEDING",
        "ts DESC RANGE BETWEEN INTERVAL 12 SECOND PRECEDING AND INTERVAL 7 SECOND FOLLOWING",
        "id RANGE BETWEEN 100 FOLLOWING AND 30000 FOLLOWING",
    ],
)
def test_frames_longer_than_a_cell_equal_reference(updates, partitioning, frame):
    sql = f"""SELECT id, count(*) OVER w AS a, avg(size) FILTER (bid > 0) OVER w AS b,
            max(size * id % 99991) OVER w AS c, sum(if(id = 777, 1e300, size / 7)) OVER w AS d
        FROM updates WINDOW w AS ({partitioning} ORDER BY {frame})"""
    updates[0].check_query(sql, worker_count=12)


@pytest.mark.parametrize("width", ["5 HOUR", "1 DAY", "30 HOUR"])
def test_frame_longer_than_a_cell_moves_no_rows(ticks, width):
    sql = f"""SELECT symbol, sum(total) AS total FROM (SELECT symbol, sum(bid) OVER w AS total FROM quotes
        WINDOW w AS (PARTITION BY symbol ORDER BY ts RANGE INTERVAL {width} PRECEDING)) GROUP BY ALL"""
    assert ticks.check_query(sql, worker_count=9).statistics["bytes_exchanged"] < 450_000


@pytest.mark.parametrize("exclusion", ["CURRENT ROW", "GROUP", "TIES"])
@pytest.mark.parametrize(
    "window",
    ["ts, id ROWS BETWEEN 15 PRECEDING AND 15 FOLLOWING", "id // 7 RANGE BETWEEN 200 PRECEDING AND 1 FOLLOWING"],
)
def test_quantiles_with_exclusion_equal_reference(updates, window, exclusion):
    sql = f"""SELECT id, median(size) OVER w AS a, quantile_disc(venue, [0.1, 0.9]) FILTER (bid > 0) OVER w AS b
        FROM updates WINDOW w AS (PARTITION BY symbol ORDER BY {window} EXCLUDE {exclusion})"""
    updates[0].check_query(sql, worker_count=9)


@pytest.mark.parametrize(
    ("call", "message"),
    [
        ("max_of_latest(i, i) OVER (ORDER BY i ROWS 3 PRECEDING)", "needs a frame from UNBOUNDED PRECEDING"),
        ("max_of_latest(i, i) OVER ()", "needs ORDER BY"),
        ("max_of_latest(i, i)", "needs an OVER clause"),
        ("ewm_mean(i, 0) OVER (ORDER BY i)", "must be positive"),
        ("ewm_mean(i, INTERVAL 1 SECOND) OVER (ORDER BY i)", "timestamp"),
    ],
)
def test_call_without_a_defined_result_is_refused(cloud, call, message):
    with pytest.raises(CommandError, match=message):
        cloud.run_query(f"SELECT {call} FROM range(3) r(i)")
