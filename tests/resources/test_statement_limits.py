"""Small statements at the stated limits, whose plans or types are very large."""

from tests.support.limited_clients import run_limited_query
from tests.support.parquet_files import add_files


def test_longest_permitted_chain_of_set_operations_succeeds(cloud, tmp_path):
    cloud, _ = add_files(cloud, tmp_path, {"0.parquet": {"n": range(10)}})
    sql = " EXCEPT ".join(f"SELECT n + {min(index, 1)} AS n FROM t" for index in range(999))
    assert cloud.run_query(sql, timeout_seconds=600).table.to_pylist() == [{"n": 0}]


def test_struct_type_that_doubles_at_each_level_is_refused(cloud):
    sql = "SELECT range AS pair FROM range(3)"
    for _ in range(40):
        sql = f"SELECT {{'low': pair, 'high': pair}} AS pair FROM ({sql})"
    process = run_limited_query(cloud, sql, "--dry-run", "--timeout=10m", cpu_seconds=10)
    assert "exceeds the limit of 10000 fields in a type" in process.stderr


def test_summarize_of_hundreds_of_columns_is_planned(cloud, tmp_path):
    cloud, _ = add_files(cloud, tmp_path, {"0.parquet": {f"c{index}": [1, 2, 3] for index in range(300)}})
    process = run_limited_query(cloud, "SUMMARIZE t", "--dry-run", "--timeout=10m", cpu_seconds=2)
    assert process.returncode == 0, process.stderr


def test_correlated_subqueries_share_one_copy_of_the_outer_rows(cloud, tmp_path):
    cloud, _ = add_files(cloud, tmp_path, {"0.parquet": {"id": [1, 2, None, 4], "size": [10, 20, 30, 40]}})
    subqueries = ", ".join(
        f"(SELECT count(*) FROM t u WHERE u.id < t.id + {offset}) AS c{offset}" for offset in range(12)
    )
    sql = f"SELECT {subqueries} FROM t ORDER BY size"
    assert cloud.run_command("query", f"EXPLAIN {sql}").stdout.count("Stage ") < 6
    expected_rows = [
        {f"c{offset}": sum(key is not None and other < key + offset for other in [1, 2, 4]) for offset in range(12)}
        for key in [1, 2, None, 4]
    ]
    assert cloud.run_query(sql).table.to_pylist() == expected_rows


def test_statement_with_hundreds_of_subqueries_is_planned(cloud, tmp_path):
    cloud, _ = add_files(cloud, tmp_path, {"0.parquet": {f"c{index}": [1, 2, 3] for index in range(300)}})
    subqueries = ", ".join(f"(SELECT min(u.c1) FROM t u WHERE u.c0 = t.c0 - {offset})" for offset in range(200))
    process = run_limited_query(cloud, f"SELECT {subqueries} FROM t", "--dry-run", "--timeout=10m", cpu_seconds=8)
    assert process.returncode == 0, process.stderr
