"""Literal rows, long chains of `OR` and the bounds of subqueries prune while planning, without losing a row."""

from datetime import UTC, date, datetime, time, timedelta
from random import Random

import pyarrow as pa
import pytest
from pyarrow import parquet

from harness.dataset import LAYOUTS, load_dataset

# Daylight saving time ends in New York on 1 November.
DAYS = [date(2026, 10, 26) + timedelta(index) for index in range(12)]
SYMBOLS = [f"S{index:02}" for index in range(20)]
ROWS_PER_DAY = 3000
# A manifest has at most 4,096 row groups, so the quotes have three.
ROWS_PER_ROW_GROUP = 4
PRUNING_COST_MODEL = '{"stage_latency_seconds": 0.000001}'
NEAR_EVENT = "BETWEEN e.ts - INTERVAL 40 MINUTE AND e.ts + INTERVAL 20 MINUTE"


def create_day(day, layout, row_count):
    generator, start = Random(f"{day}/{row_count}"), datetime.combine(day, time(), UTC)
    rows = [
        {
            "id": DAYS.index(day) * row_count + index,
            "symbol": None if index % 97 == 0 else generator.choice(SYMBOLS),
            "ts": None if index % 89 == 0 else start + timedelta(seconds=86_400 * index // row_count),
            "price": float("nan") if index % 83 == 0 else generator.randrange(1000) / 8,
        }
        for index in range(row_count)
    ]
    fields = {"id": pa.int64(), "symbol": pa.string(), "ts": pa.timestamp("ns", "UTC"), "price": pa.float64()}
    table = pa.Table.from_pylist(rows, pa.schema(fields))
    return table.sort_by([("symbol", "ascending"), ("ts", "ascending")]) if layout == "sorted" else table


@pytest.fixture(scope="module", params=LAYOUTS)
def dataset(request, cloud, tmp_path_factory):
    directory = tmp_path_factory.mktemp("ticks")
    for name, row_count, group_row_count in [("quotes", ROWS_PER_DAY, ROWS_PER_ROW_GROUP), ("trades", 400, 20)]:
        for day in DAYS:
            path = directory / name / f"date={day}" / "part.parquet"
            path.parent.mkdir(parents=True)
            parquet.write_table(create_day(day, request.param, row_count), path, row_group_size=group_row_count)
    return load_dataset(cloud, {name: directory / name for name in ("quotes", "trades")})


def draw_events(seed, count, days=DAYS):
    """Returns the literals of a symbol, a day and a time. Some times are outside their day, or equal a quote's."""
    generator = Random(seed)
    events = []
    for _ in range(count):
        day = generator.choice(days)
        instant = datetime.combine(day, time(), UTC) + timedelta(seconds=144 * generator.randrange(-20, 620))
        events.append((repr(generator.choice([*SYMBOLS, "S05x"])), f"DATE '{day}'", f"TIMESTAMPTZ '{instant}'"))
    return events


def format_events(events):
    rows = [*events, ("NULL", *events[0][1:]), (events[1][0], "NULL", events[1][2]), (*events[2][:2], "NULL")]
    values = ", ".join(f"({index}, {', '.join(row)})" for index, row in enumerate(rows))
    return f"WITH events AS (FROM (VALUES {values}) v(event_id, symbol, date, ts))"


def count_scanned_rows(result):
    return sum(stage["rows_scanned"] for stage in result.statistics["stages"])


def join_quotes(alias, time_text="e.ts"):
    keys = f"e.date = {alias}.date AND e.symbol = {alias}.symbol"
    return f"ASOF LEFT JOIN quotes {alias} ON {keys} AND {time_text} >= {alias}.ts"


# Each has the largest fraction of the quotes that it may read with default options.
EVENT_QUERIES = [
    ("SELECT event_id, q.id, q.price FROM events e JOIN quotes q USING (date, symbol)", 0.3),
    (f"SELECT event_id, q.id FROM events e LEFT JOIN quotes q ON e.symbol = q.symbol AND q.ts {NEAR_EVENT}", 0.1),
    (f"SELECT event_id, q.id FROM quotes q JOIN events e ON e.date = q.date AND q.ts {NEAR_EVENT}", 0.1),
    ("SELECT event_id, q.id FROM events e JOIN quotes q USING (symbol, ts)", 0.1),
    ("SELECT event_id, q.id FROM events e JOIN quotes q ON e.date + 1 = q.date AND e.symbol = q.symbol", 0.3),
    ("SELECT id FROM quotes WHERE (symbol, date) IN (SELECT symbol, date FROM events)", 1),
    (f"SELECT event_id, q.id FROM events e {join_quotes('q')}", 0.3),
    (
        f"SELECT event_id, q.id, r.id AS later_id FROM events e {join_quotes('q')} "
        + join_quotes("r", "e.ts + INTERVAL 5 MINUTE"),
        0.3,
    ),
    ("SELECT event_id, q.id FROM events e ASOF JOIN quotes q ON e.symbol = q.symbol AND e.ts < q.ts", 1),
    (
        """SELECT event_id, t.id, q.id AS quote_id FROM events e JOIN trades t USING (date, symbol)
        ASOF JOIN quotes q ON t.date = q.date AND t.symbol = q.symbol AND t.ts >= q.ts""",
        0.3,
    ),
    (
        """SELECT e.event_id, q.id FROM events e JOIN events f ON e.event_id = f.event_id + 1
        JOIN quotes q ON e.symbol = q.symbol AND f.date = q.date""",
        1,
    ),
    ("SELECT count(*) AS n, count(event_id) AS m FROM events e RIGHT JOIN quotes q USING (date, symbol)", 1),
    ("SELECT count(*) AS n FROM quotes q ANTI JOIN events e USING (date, symbol)", 1),
    ("SELECT count(*) AS n FROM events e JOIN quotes q ON e.symbol IS NOT DISTINCT FROM q.symbol", 1),
    (
        """SELECT t.id, count(*) AS n FROM trades t LEFT JOIN events e USING (date, symbol)
        JOIN quotes q ON q.symbol = coalesce(e.symbol, 'S07') AND q.date = t.date GROUP BY ALL""",
        1,
    ),
    (
        """SELECT t.id, count(*) AS n FROM trades t LEFT JOIN events e USING (date, symbol)
        JOIN quotes q ON q.symbol = t.symbol AND q.date = t.date GROUP BY ALL""",
        1,
    ),
    (
        """SELECT event_id, n FROM events JOIN (SELECT date, symbol, count(*) AS n FROM quotes GROUP BY ALL)
        USING (date, symbol)""",
        1,
    ),
    (
        f"""SELECT event_id, previous_id FROM events e JOIN (
            SELECT symbol, ts, lag(id) OVER (PARTITION BY symbol ORDER BY ts, id) AS previous_id FROM quotes
        ) q ON e.symbol = q.symbol AND q.ts {NEAR_EVENT}""",
        1,
    ),
]


@pytest.mark.parametrize(("sql", "max_fraction"), EVENT_QUERIES)
def test_joins_with_literal_rows_match_the_reference(dataset, monkeypatch, sql, max_fraction):
    result = dataset.check_query(f"{format_events(draw_events(sql, 12, DAYS[1::4]))} {sql}")
    assert max_fraction == 1 or count_scanned_rows(result) <= max_fraction * len(DAYS) * ROWS_PER_DAY

    monkeypatch.setenv("COLDQ_COST_MODEL", PRUNING_COST_MODEL)
    dataset.check_query(f"{format_events(draw_events(sql, 12))} {sql}", worker_count=3)


@pytest.mark.parametrize("sql", [sql for sql, _ in EVENT_QUERIES])
def test_joins_with_events_from_a_table_match_the_reference(dataset, monkeypatch, sql):
    monkeypatch.setenv("COLDQ_COST_MODEL", PRUNING_COST_MODEL)
    events = "SELECT id AS event_id, symbol, date, ts FROM trades WHERE id IN (0, 1, 89, 97, 402, 2500, 2801, 4799)"

    dataset.check_query(f"WITH events AS ({events}) {sql}", worker_count=3)


@pytest.mark.parametrize(
    ("term", "max_fraction"),
    [
        ("symbol = {0} AND date = {1}", 0.4),
        ("{1} = date AND symbol IN ({0}, 'S03')", 0.4),
        ("(symbol, date) = ({0}, {1})", 0.4),
        ("symbol = {0} AND ts BETWEEN {2} AND {2} + INTERVAL 30 MINUTE", 0.2),
        ("ts > {2} AND ts < {2} + INTERVAL 144 SECOND", 0.4),
        ("date = {1} AND symbol = {0} AND ts >= {2}", 0.4),
        ("symbol = {0} AND (ts AT TIME ZONE 'America/New_York')::DATE = {1}", 1),
        ("symbol = {0} AND date = {1} AND price::VARCHAR <> 'nan'", 1),
    ],
)
def test_long_disjunctions_match_the_reference(dataset, term, max_fraction):
    chain = " OR ".join(f"({term.format(*event)})" for event in draw_events(term, 40, DAYS[::3]))

    result = dataset.check_query(f"SELECT id, price FROM quotes WHERE {chain}")

    assert count_scanned_rows(result) <= max_fraction * len(DAYS) * ROWS_PER_DAY
    dataset.check_query(f"SELECT count(*) AS n FROM quotes WHERE NOT ({chain})")
    dataset.check_query(f"SELECT count(*) AS n FROM quotes WHERE {chain} OR symbol IS NULL")


def test_a_list_of_tuples_prunes_by_each_tuple(dataset):
    tuples = ", ".join(f"({symbol}, {day})" for symbol, day, _ in draw_events(0, 40, DAYS[::3]))
    sql = f"SELECT id FROM quotes WHERE (symbol, date) IN ({tuples})"

    assert count_scanned_rows(dataset.check_query(sql)) <= 0.35 * len(DAYS) * ROWS_PER_DAY
    all_ids = dataset.cloud.run_query("SELECT id FROM quotes LIMIT 100000").table["id"].to_pylist()
    matching_ids = set(dataset.reference.run_query(sql)["id"].to_pylist())
    first_ids = dataset.cloud.run_query(f"{sql} LIMIT 50").table["id"].to_pylist()
    assert first_ids == [row_id for row_id in all_ids if row_id in matching_ids][:50]


@pytest.mark.parametrize(
    ("condition", "max_day_count"),
    [
        ("date = (SELECT max(date) FROM quotes)", 1),
        ("date > (SELECT max(date) - 2 FROM trades)", 2),
        ("date < (SELECT min(date) FROM trades) + 1", 1),
        ("date >= (SELECT max(date) - INTERVAL 36 HOUR FROM quotes)", 2),
        ("date >= (SELECT date_trunc('month', max(date)) FROM trades)", 6),
        ("date BETWEEN (SELECT last_day - 1 FROM period) AND (SELECT last_day FROM period)", 2),
        ("ts > (SELECT max(ts) - INTERVAL 1 HOUR FROM trades)", 2),
        ("date > (SELECT max(date) FROM trades)", 0),
        ("date = (SELECT max(date) FROM trades WHERE id % 1000 = 999)", 12),
        ("date = (SELECT max(date) FILTER (id < 900) FROM trades)", 12),
        ("date IN (SELECT min(date) FROM trades GROUP BY id // 1000)", 12),
        ("date > (SELECT coalesce(max(date), DATE '2026-10-28') FROM trades WHERE id % 7 = 9)", 12),
        ("date = (SELECT DATE '2026-10-27' + (day(max(date)) % 4)::INTEGER FROM trades)", 1),
        ("symbol = (SELECT max(symbol) FROM quotes)", 24),
    ],
)
def test_bounds_of_subqueries_match_the_reference(dataset, condition, max_day_count):
    period = "WITH period AS (SELECT max(date) AS last_day FROM trades)"

    result = dataset.check_query(f"{period} SELECT id FROM quotes WHERE {condition}")

    assert count_scanned_rows(result) <= max_day_count * ROWS_PER_DAY + (4800 if max_day_count >= 12 else 400)


def test_extremes_and_counts_of_several_manifests_match_the_reference(dataset):
    for items in ["min(date), max(date), count(*)", "min(ts), max(date), max(id)", "max(symbol), min(symbol)"]:
        for condition in ["true", "date < DATE '2026-11-02'", "id % 5000 = 7", "id < 0"]:
            dataset.check_query(f"SELECT {items} FROM quotes WHERE {condition}")
