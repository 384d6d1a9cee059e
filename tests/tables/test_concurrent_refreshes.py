"""A slow `table add` or `table refresh` does not revert the result of one that listed the files later."""

from threading import Lock

import pyarrow as pa
import pytest

from harness.proxied_command import run_proxied_command
from harness.proxy import forward_request
from tests.support.optimized_tables import Table


def run_with_delayed_commit(table, arguments, run_concurrent_commands, expected_status=0):
    """Calls `run_concurrent_commands` before the first PUT of a version. Returns the count of later LISTs."""
    is_delayed, list_count, lock = False, 0, Lock()

    def delay_commit(request, _):
        nonlocal is_delayed, list_count
        if request.method == "PUT" and "/catalog/versions/" in request.target:
            # A retry of the PUT waits too.
            with lock:
                if not is_delayed:
                    run_concurrent_commands()
                    is_delayed = True
        list_count += is_delayed and "list-type" in request.target and table.prefix.split("/")[1] in request.target
        return forward_request(request)

    process = run_proxied_command(table.cloud, delay_commit, "table", *arguments)
    assert process.returncode == expected_status and is_delayed, process.stderr
    return list_count


@pytest.fixture
def table(cloud):
    table = Table(cloud)
    table.put_file("a.parquet", id=[1])
    table.put_file("b.parquet", id=[2])
    table.add_files()
    return table


@pytest.mark.parametrize("later_sql", [None, "INSERT INTO t VALUES (9)", "CREATE TABLE other AS SELECT 1 AS id"])
@pytest.mark.parametrize(
    ("command", "change"), [("refresh", "delete"), ("refresh", "create"), ("refresh", "overwrite"), ("add", "delete")]
)
def test_older_listing_does_not_replace_a_newer_one_that_found_no_change(table, command, change, later_sql):
    if change == "delete":
        table.delete_file("b.parquet")
    else:
        table.put_file("c.parquet" if change == "create" else "b.parquet", id=[3])

    def restore_and_refresh():
        table.put_file("b.parquet", id=[2])
        table.delete_file("c.parquet")
        table.cloud.run_command("table", "refresh", "T")
        if later_sql:
            table.run_sql(later_sql)

    run_with_delayed_commit(table, ["add", "t", table.url] if command == "add" else ["refresh"], restore_and_refresh)
    assert table.read_rows() == (["1", "2", "9"] if later_sql and "INSERT" in later_sql else ["1", "2"])


def test_older_listing_does_not_drop_a_new_file(table):
    def upload_and_refresh():
        table.put_file("c.parquet", id=[3])
        table.add_files()

    run_with_delayed_commit(table, ["refresh"], upload_and_refresh)
    assert table.read_rows() == ["1", "2", "3"]


def test_insertion_and_listing_of_another_table_do_not_repeat_the_listing(table):
    other = Table(table.cloud)
    other.put_file("a.parquet", id=[1])
    table.put_file("c.parquet", id=[3])

    def add_other_table_and_insert():
        table.cloud.run_command("table", "add", "other", other.url)
        table.run_sql("INSERT INTO t VALUES (9)")

    assert run_with_delayed_commit(table, ["refresh", "t"], add_other_table_and_insert) == 0
    assert table.read_rows() == ["1", "2", "3", "9"]


def test_listing_of_many_other_tables_does_not_repeat_the_listing(table):
    other = Table(table.cloud)
    other.put_file("a.parquet", id=[1])
    table.put_file("c.parquet", id=[3])
    urls = {f"other_{index}": other.url for index in range(150)}
    assert run_with_delayed_commit(table, ["refresh", "t"], lambda: table.cloud.add_tables(urls)) == 0
    assert table.read_rows() == ["1", "2", "3"]


@pytest.mark.parametrize("change", ["partition", "declaration"])
def test_optimize_does_not_commit_values_that_a_concurrent_refresh_reads_differently(cloud, change):
    table, text = Table(cloud), "A0EEBC999C0B4EF8BB6D6BB9BD380A11"
    table.put_file("b.parquet", id=[2], u=pa.array([bytes(16)], pa.uuid()))
    table.put_file("day=3/c.parquet", id=[3], u=[text], day=[30])
    table.add_files()

    def change_column():
        if change == "partition":
            table.put_file("day=4/d.parquet", id=[4], day=[40])
        table.add_files(*(["--type", "u=VARCHAR"] if change == "declaration" else []))

    run_with_delayed_commit(table, ["optimize", "t", "--sort-by", "id"], change_column, expected_status=1)
    table.optimize_files("--sort-by", "id")
    column, expected = ("day", "3") if change == "partition" else ("u", text)
    assert table.run_sql(f"SELECT {column} FROM t WHERE id = 3") == [expected]


def test_optimize_commits_after_an_insertion_and_a_refresh_that_adds_a_file_and_a_column(table):
    def change_other_files():
        table.run_sql("INSERT INTO t VALUES (0)")
        table.put_file("c.parquet", id=[-1], note=["x"])
        table.refresh_files()

    run_with_delayed_commit(table, ["optimize", "t", "--sort-by", "id"], change_other_files)
    assert table.run_sql("FROM t ORDER BY rowid") == ["1,", "2,", "-1,x", "0,"]


def test_concurrent_promotion_refuses_a_file_that_only_the_pending_refresh_has_listed(table):
    def optimize_and_promote():
        table.optimize_files("--partition-by", "id", "--sort-by", "id")
        promotions.append(table.promote_parts("--partition", "id=1", check=False))

    promotions = []
    table.put_file("c.parquet", id=[3])
    assert run_with_delayed_commit(table, ["refresh"], optimize_and_promote) == 0
    assert promotions[0].returncode == 1 and "c.parquet" in promotions[0].stderr
    assert table.run_sql("SELECT id, filename LIKE '%/catalog/%' FROM t ORDER BY id") == ["1,true", "2,true", "3,false"]


def test_listing_is_applied_to_the_result_of_a_concurrent_optimize_and_promotion(table):
    def optimize_and_promote():
        table.optimize_files("--partition-by", "id", "--sort-by", "id")
        table.promote_parts("--partition", "id=1")

    # A promotion refuses an unlisted file beside its sources.
    table.put_file("later/c.parquet", id=[3])
    assert run_with_delayed_commit(table, ["refresh"], optimize_and_promote) == 0
    assert table.run_sql("SELECT id, filename LIKE '%/catalog/%' FROM t ORDER BY id") == ["1,true", "2,true", "3,false"]
