"""ASOF joins with a further condition on both inputs, which applies before the match."""

import re
from random import Random

import pyarrow as pa
import pytest

from harness.cloud import start_cloud
from harness.comparison import assert_tables_equal
from harness.dataset import load_dataset, write_tables
from harness.launcher import write_profile
from tests.support.parquet_files import add_files, encode_file, read_values

CONDITIONS = {
    "other_value": "a.x <> b.x",
    "both_times": "(a.ts + b.ts) % 5 = 1",
    "times_and_values": "(a.ts + b.ts + b.x) % 7 = a.x",
    "minimum_distance": "abs(a.ts - b.ts) >= 40 + a.x",
    "with_tolerance": "(a.ts + b.ts) % 3 = 1 AND abs(a.ts - b.ts) < 9",
    "null_passes": "(a.ts * b.ts + b.x) % 11 IS NOT DISTINCT FROM nullif(a.x, 1)",
}


def generate_rows(seed):
    random = Random(seed)
    columns = {"k": [None, 0, 0, 0, 1, 2 + seed], "ts": [None, *range(120)], "x": [None, 0, 1, 1, 2]}
    return pa.table({"id": range(400)} | {name: random.choices(values, k=400) for name, values in columns.items()})


@pytest.fixture(scope="module")
def dataset(cloud, tmp_path_factory):
    tables = {"a": generate_rows(0), "b": generate_rows(1)}
    return load_dataset(cloud, write_tables(tmp_path_factory.mktemp("tables"), tables, file_count=4))


def check_join(dataset, join_type, condition, operator, worker_count, left_input="a"):
    """Compares with the nearest of all pairs that satisfy `condition`."""
    direction = "DESC" if ">" in operator else "ASC"
    expected = dataset.reference.run_query(
        f"""SELECT a.id, b.id AS match_id FROM {left_input} {join_type} JOIN b ON {condition}
            QUALIFY row_number() OVER (PARTITION BY a.id ORDER BY b.ts {direction}, b.id {direction}) = 1"""
    )
    sql = f"SELECT a.id, b.id AS match_id FROM {left_input} ASOF {join_type} JOIN b ON {condition}"
    assert_tables_equal(dataset.cloud.run_query(sql, worker_count=worker_count).table, expected, [])


@pytest.mark.parametrize("join_type", ["INNER", "LEFT"])
@pytest.mark.parametrize("name", CONDITIONS)
def test_match_is_the_nearest_row_that_satisfies_the_condition(dataset, name, join_type):
    keys = ["a.k = b.k AND", "", "a.k IS NOT DISTINCT FROM b.k AND", "a.k = b.k AND"]
    for operator, key, worker_count in zip([">=", ">", "<=", "<"], keys, [1, 3, 1, 3], strict=True):
        check_join(dataset, join_type, f"{key} a.ts {operator} b.ts AND {CONDITIONS[name]}", operator, worker_count)


@pytest.mark.parametrize("time", ["{}.ts::DOUBLE", "{}.ts::DECIMAL(30, 2)", "({}.ts + 100)::VARCHAR"])
def test_time_of_another_type_is_searched_in_order(dataset, time):
    condition = f"a.k = b.k AND {time.format('a')} > {time.format('b')} AND {CONDITIONS['times_and_values']}"
    check_join(dataset, "LEFT", condition, ">", 1)


@pytest.mark.parametrize("join_type", ["INNER", "LEFT"])
@pytest.mark.parametrize("value", ["x * (id % 2 - 0.5::DOUBLE)", "nullif(x, 0)::DECIMAL(9, 2)", "id // 40"])
def test_match_has_the_nearest_other_number(dataset, join_type, value):
    """The floats have both zeros, and the quotients long runs."""
    sql = f"""SELECT a.id, b.id AS match_id FROM a {{}} JOIN (SELECT *, {value} AS price FROM b) b
        ON a.k = b.k AND a.ts {{}} b.ts AND a.x <> b.price"""
    for operator, direction, worker_count in [(">=", "DESC", 1), (">", "DESC", 3), ("<=", "ASC", 3)]:
        nearest = f"QUALIFY row_number() OVER (PARTITION BY a.id ORDER BY b.ts {direction}, b.id {direction}) = 1"
        expected = dataset.reference.run_query(f"{sql.format(join_type, operator)} {nearest}")
        actual = dataset.cloud.run_query(sql.format(f"ASOF {join_type}", operator), worker_count=worker_count).table
        assert_tables_equal(actual, expected, [])


def test_previous_other_price_is_found_without_trying_each_price(cloud):
    """A price lasts for 10 rows, and then for 200,000. The last 100,000 rows have none."""
    rows = "(SELECT i, CASE WHEN i < 900000 THEN least(i // 10, 70000)::DOUBLE END AS price FROM range(1000000) r(i))"
    sql = f"""SELECT count(*) FILTER (y.i = 10 * x.price - 1) AS n, count(*) AS total
        FROM {rows} x ASOF JOIN {rows} y ON x.i > y.i AND x.price <> y.price"""
    assert cloud.run_query(sql, worker_count=1).table.to_pylist() == [{"n": 899_990, "total": 899_990}]


def test_run_of_both_zeros_is_one_price(cloud):
    rows = (
        "(SELECT i, CASE WHEN i = 0 THEN 1 ELSE round((i % 2 - 0.5)::DOUBLE / 9) END AS price FROM range(999999) r(i))"
    )
    sql = f"SELECT count(*) AS n, max(y.i) AS last FROM {rows} x ASOF JOIN {rows} y ON x.i > y.i AND x.price <> y.price"
    assert cloud.run_query(sql, worker_count=1).table.to_pylist() == [{"n": 999_998, "last": 0}]


def test_other_integer_code_is_found_without_a_search_of_its_changes(dataset):
    sql = """EXPLAIN SELECT b.id FROM a ASOF JOIN (SELECT *, (x % 2)::{} AS code FROM b) b
        ON a.k = b.k AND a.ts >= b.ts AND a.x <> b.code"""
    plans = [dataset.cloud.run_command("query", sql.format(name)).stdout for name in ["BIGINT", "DOUBLE"]]
    assert ["previous" in plan for plan in plans] == [False, True], plans


@pytest.mark.parametrize("value_count", [2, 500])
def test_changes_of_a_stored_integer_are_searched_only_if_it_has_many_values(cloud, tmp_path, value_count):
    """The search sorts the right input for `lag`, whose column is `previous`."""
    columns = {"ts": range(10_000), "price": [index // 10 % value_count for index in range(10_000)]}
    cloud, _ = add_files(cloud, tmp_path, {"0.parquet": columns})
    sql = "SELECT sum(b.ts) FROM t a ASOF JOIN (FROM t WHERE ts >= 0) b ON a.ts >= b.ts AND a.price <> b.price"
    assert ("previous" in cloud.run_command("query", f"EXPLAIN {sql}").stdout) == (value_count > 2)
    assert read_values(cloud, sql) == [sum(index // 10 * 10 - 1 for index in range(10, 10_000))]


@pytest.mark.parametrize("right_input", ["t", "(SELECT ts, abs(price) AS price FROM t UNION ALL FROM t)"])
def test_changes_of_a_price_are_searched_if_each_row_group_has_few_values(cloud, tmp_path, right_input):
    rows = encode_file(
        {"ts": range(10_000), "price": [index // 100 / 4 for index in range(10_000)]}, row_group_size=500
    )
    cloud, _ = add_files(cloud, tmp_path, {"0.parquet": rows})
    sql = f"SELECT sum(b.ts) FROM t a ASOF JOIN {right_input} b ON a.ts >= b.ts AND a.price <> b.price"
    assert "previous" in cloud.run_command("query", f"EXPLAIN {sql}").stdout
    assert read_values(cloud, sql) == [sum(index // 100 * 100 - 1 for index in range(100, 10_000))]


@pytest.mark.parametrize("join_type", ["INNER", "LEFT"])
@pytest.mark.parametrize("name", ["other_value", "both_times", "with_tolerance"])
@pytest.mark.parametrize(
    "row_filter", ["a.k = 0", "a.k IS NULL OR a.ts < 50", "a.id > 99 AND b.x = 1", "a.x = 1 OR b.x = 2", "b.id IS NULL"]
)
def test_where_applies_after_the_match(dataset, join_type, name, row_filter):
    join = f"a {{}} JOIN b ON a.k = b.k AND a.ts >= b.ts AND {CONDITIONS[name]}"
    selection = "SELECT a.id, b.id AS match_id FROM"
    nearest = "QUALIFY row_number() OVER (PARTITION BY a.id ORDER BY b.ts DESC, b.id DESC) = 1"
    expected = dataset.reference.run_query(f"{selection} {join.format(join_type)} {nearest} AND ({row_filter})")
    sql = f"{selection} {join.format(f'ASOF {join_type}')} WHERE {row_filter}"
    assert_tables_equal(dataset.cloud.run_query(sql, worker_count=3).table, expected, [])


@pytest.mark.parametrize("join_type", ["INNER", "LEFT"])
@pytest.mark.parametrize("condition", ["t.venue <> q.venue", "t.price <> q.bid"])
def test_filter_on_the_left_date_prunes_both_inputs(ticks, join_type, condition):
    join = (
        f"t ASOF {join_type} JOIN quotes q ON t.symbol = q.symbol AND t.date = q.date AND t.ts >= q.ts AND {condition}"
    )
    sources = [f"(FROM trades WHERE date = '2026-01-06') {join}", f"trades {join} WHERE t.date = '2026-01-06'"]
    plans = [ticks.cloud.run_command("query", f"EXPLAIN SELECT sum(q.bid) FROM {source}").stdout for source in sources]
    expected_scans, scans = (re.findall(r"table=\w+, files=\S+", plan) for plan in plans)
    assert scans and scans == expected_scans


@pytest.mark.parametrize("row_filter", ["t.code::INT > 0", "t.size * 2 > 0"])
def test_where_does_not_fail_in_a_row_without_a_match(cloud, tmp_path, row_filter):
    columns = {"k": [1, 2], "ts": [9, 9], "venue": ["X", "X"], "code": ["5", "n/a"], "size": [1, 2**63 - 1]}
    cloud, _ = add_files(cloud, tmp_path, {"0.parquet": columns})
    sql = f"""SELECT t.k FROM t ASOF JOIN (VALUES (1, 5, 'Y')) q(k, ts, venue)
        ON t.k = q.k AND t.ts >= q.ts AND t.venue <> q.venue WHERE {row_filter}"""
    assert read_values(cloud, sql) == [1]


def test_condition_on_two_joined_left_tables_applies_before_the_match(dataset):
    condition = "a.k = b.k AND a.ts >= b.ts AND (a.ts + b.ts + c.x) % 5 = 1"
    check_join(dataset, "INNER", condition, ">=", 3, left_input="a JOIN b c ON a.id = c.id")


@pytest.mark.parametrize("join_type", ["INNER", "LEFT"])
@pytest.mark.parametrize(
    ("left_input", "right_input", "condition"),
    [
        ("a JOIN b c ON a.k = c.k", "b", "a.ts = b.ts AND c.ts > b.ts AND (a.id + b.ts) % 2 = 0"),
        (
            "a JOIN b c ON a.id = c.id",
            "(SELECT x.id * 400 + y.id AS id, x.ts, y.ts AS other_ts FROM b x JOIN b y ON x.k = y.k)",
            "a.ts = b.other_ts AND a.ts > b.ts AND (a.id + b.ts + b.id) % 11 = 0",
        ),
    ],
    ids=["left_join", "right_join"],
)
def test_time_that_is_also_a_key_keeps_the_rows_of_joined_input(dataset, join_type, left_input, right_input, condition):
    sql = f"SELECT a.id, c.id AS other_id, b.id AS match_id FROM {left_input} {{}} JOIN {right_input} b ON {condition}"
    nearest = "QUALIFY row_number() OVER (PARTITION BY a.id, c.id ORDER BY b.ts DESC, b.id DESC) = 1"
    expected = dataset.reference.run_query(f"{sql.format(join_type)} {nearest}")
    assert_tables_equal(dataset.cloud.run_query(sql.format(f"ASOF {join_type}"), worker_count=1).table, expected, [])


@pytest.mark.parametrize("join_type", ["INNER", "LEFT"])
@pytest.mark.parametrize(
    "condition",
    ["a.x <> b.one", "(a.ts + b.ts) % 3 = b.one", "a.x IS NOT DISTINCT FROM b.one", "(a.x IS NULL) = (b.one IS NULL)"],
)
def test_operand_that_simplifies_to_a_constant_is_accepted(dataset, join_type, condition):
    sql = "SELECT a.id, b.id AS match_id FROM a {} JOIN (SELECT *, 1 AS one FROM b) b ON a.ts >= b.ts AND " + condition
    nearest = "QUALIFY row_number() OVER (PARTITION BY a.id ORDER BY b.ts DESC, b.id DESC) = 1"
    expected = dataset.reference.run_query(f"{sql.format(join_type)} {nearest}")
    assert_tables_equal(dataset.cloud.run_query(sql.format(f"ASOF {join_type}")).table, expected, [])


def test_left_row_that_fails_the_condition_does_not_match_a_null_value(cloud):
    sql = """SELECT q.id FROM (VALUES (5, 'A')) t(ts, venue)
             ASOF LEFT JOIN (VALUES (1, 3, NULL), (2, 4, 'A')) q(id, ts, venue)
             ON t.ts >= q.ts AND t.venue <> q.venue"""
    assert cloud.run_query(sql).table.to_pylist() == [{"id": None}]


@pytest.fixture(scope="module")
def small_cloud(create_module_directory):
    directory = create_module_directory("cloud")
    with start_cloud(directory, profile=write_profile(directory, memory_mb=256), node_count=1) as cloud:
        yield cloud


@pytest.mark.parametrize(
    ("row_count", "condition", "expected_row"),
    [
        (2_000_000, "x.k = y.k AND x.i > y.i AND (x.i + y.i) % 2 = 1", {"n": 1_999_997, "distance": 3}),
        (300_000, "x.i <= y.i AND (y.i - x.i) % 16 = 11", {"n": 299_989, "distance": 11}),
    ],
)
def test_condition_on_both_times_does_not_list_all_pairs(small_cloud, row_count, condition, expected_row):
    rows = f"(SELECT i, i % 3 AS k FROM range({row_count}) r(i))"
    sql = f"SELECT count(*) AS n, max(abs(x.i - y.i)) AS distance FROM {rows} x ASOF JOIN {rows} y ON {condition}"
    assert small_cloud.run_query(sql, worker_count=1).table.to_pylist() == [expected_row]
