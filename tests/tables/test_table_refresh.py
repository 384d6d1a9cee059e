"""Which files `table add` and `table refresh` take, and what they commit beside other commands."""

import re
import time
from dataclasses import replace
from functools import partial
from itertools import cycle, islice
from threading import Event, Lock
from urllib.parse import unquote

import pytest

from harness.objects import list_paths, read_object, write_object
from harness.proxy import create_s3_error, forward_request, start_proxy
from tests.support.optimized_tables import Table


@pytest.fixture
def table(cloud):
    table = Table(cloud)
    table.put_file("0.parquet", id=[1])
    table.add_files()
    return table


def refresh_with_conflicts(table, commands, *arguments):
    """Runs `table refresh`, and the next of `commands` before each of its commits.

    Returns the process, and the number of listings of the table's URL after the first conflict.
    """
    commands, version_paths, listings, lock = iter(commands), set(), [], Lock()
    has_exited = Event()

    def handle_request(request):
        if "/versions/0-reserved" in request.path:
            # Without a stored reservation, the command does not wait.
            return create_s3_error(403, "AccessDenied")
        # A hedged request waits for the command too.
        with lock:
            # A delayed request must not start a command while the caller checks the catalog.
            if has_exited.is_set():
                return None
            if request.method == "PUT" and "/catalog/versions/" in request.path and request.path not in version_paths:
                version_paths.add(request.path)
                next(commands, lambda: None)()
            elif version_paths and f"prefix={table.prefix}/" in unquote(request.target):
                listings.append(request)
        return forward_request(request)

    with start_proxy(table.cloud.variables["AWS_ENDPOINT_URL_S3"], handle_request) as proxy:
        cloud = replace(table.cloud, variables={**table.cloud.variables, "AWS_ENDPOINT_URL_S3": proxy.url})
        process = cloud.run_command("table", "refresh", *arguments, check=False)
        has_exited.set()
    # Waits for a command that outlasts the refresh.
    with lock:
        return process, len(listings)


def test_refresh_keeps_a_concurrent_change_of_the_url(table):
    other = Table(table.cloud)
    other.put_file("0.parquet", id=[2])
    process, _ = refresh_with_conflicts(table, [lambda: table.cloud.add_tables({"t": other.url})])
    assert process.stdout == "3\n" and table.read_rows() == ["2"]


@pytest.mark.parametrize("names", [(), ("t",)])
def test_refresh_does_not_restore_a_removed_table(table, names):
    process, _ = refresh_with_conflicts(table, [lambda: table.cloud.run_command("table", "remove", "t")], *names)
    assert ("does not exist" in process.stderr) == bool(names)
    assert table.cloud.run_command("table", "list").stdout == ""


def test_refresh_keeps_concurrent_insertions_without_listing_again(table):
    table.put_file("1.parquet", id=[2])
    insertions = [partial(table.run_sql, f"INSERT INTO t VALUES ({value})") for value in (3, 4, 5)]
    process, listing_count = refresh_with_conflicts(table, insertions)
    assert (process.stdout, listing_count) == ("5\n", 0)
    assert table.run_sql("FROM t ORDER BY rowid") == list("12345")


def test_refresh_does_not_take_a_concurrent_copy_for_an_insertion(cloud):
    table = Table(cloud)
    table.put_file("day=1/0.parquet", id=[1])
    table.add_files()
    table.optimize_files()
    table.put_file("day=2/0.parquet", id=[2])
    process, _ = refresh_with_conflicts(table, [lambda: (table.add_files(), table.optimize_files())])
    assert process.returncode == 0 and table.read_rows() == ["1,1", "2,2"]


def test_refresh_ends_at_its_timeout_while_its_table_keeps_changing(table):
    commit_times = []

    def declare_type(name):
        commit_times.append(time.monotonic())
        table.add_files("--type", f"id={name}")

    declarations = [partial(declare_type, name) for name in ("INTEGER", "DOUBLE")]
    start_time = time.monotonic()
    process, _ = refresh_with_conflicts(table, islice(cycle(declarations), 600), "--timeout", "3s")
    # The deadline may pass in a query, between attempts, or while the proxy holds a commit.
    expected_pattern = (
        "kept changing the tables for timeout=3s|did not finish within its timeout of 3s"
        "|did not confirm the commit of dataset version"
    )
    assert process.returncode == 1 and re.search(expected_pattern, process.stderr), process.stderr
    assert time.monotonic() - start_time >= 1.5
    assert commit_times and commit_times[-1] - commit_times[0] < 3.25
    # Version 1 is the fixture's, and each conflict adds one, so the failed refresh has added none.
    assert table.add_files("--type", "id=VARCHAR").stdout == f"{len(commit_times) + 2}\n"


def test_declaration_outlives_the_last_file_of_its_column(table):
    table.put_file("1.parquet", id=[2], code=[7])
    table.add_files("--type", "code=VARCHAR")
    table.delete_file("1.parquet")
    assert "removed column `code`" in table.cloud.run_command("table", "refresh").stderr
    table.assert_refresh_fails("no file or directory has", "--type", "code=VARCHAR")
    table.run_sql("INSERT INTO t VALUES (3)")
    table.put_file("2.parquet", id=[2], code=[7])
    assert "added column `code` VARCHAR" in table.cloud.run_command("table", "refresh").stderr


def test_refresh_refuses_another_object_in_place_of_a_written_file(table):
    table.run_sql("CREATE TABLE a AS SELECT 10 AS x; CREATE TABLE b AS SELECT 20 AS x")
    paths = [path for path in list_paths(table.cloud, "catalog/data/") if path.endswith(".parquet")]
    bodies = [read_object(table.cloud, path) for path in paths]
    for path in paths:
        write_object(table.cloud, path, bodies[0])
    process = table.cloud.run_command("table", "refresh", check=False)
    assert process.returncode == 1 and "is not the file that its table recorded" in process.stderr
    (name,) = [name for name in "ab" if table.cloud.run_command("query", f"FROM {name}", check=False).returncode == 1]
    table.assert_refresh_fails("is not the file that its table recorded", name)


def test_pattern_around_the_catalog_does_not_take_saved_results(table):
    cloud = table.cloud.with_catalog(f"{table.prefix}/coldq")
    cloud.add_tables({"t": f"{table.url}/**/*.parquet"})
    cloud.run_query("SELECT hash(range) AS id FROM range(200000)")
    assert "coldq's own objects" in cloud.run_command("table", "refresh", check=False).stderr


@pytest.mark.parametrize("prefix", ["20260105-093000", "1767605400-0"])
def test_file_with_a_timestamp_and_a_uuid_is_not_iceberg_data(cloud, prefix):
    table = Table(cloud)
    table.put_file(f"{prefix}-67072fb1-bda6-4101-ac6e-00774ca9ed37.parquet", id=[1])
    table.add_files()
    assert table.run_sql("FROM t") == ["1"]


def test_plus_sign_in_one_directory_changes_no_other_value(cloud):
    table = Table(cloud)
    table.put_file("symbol=META/0.parquet", symbol=["FB"])
    table.put_file("symbol=BRK+B/0.parquet", symbol=["BRK B"])
    table.put_file("symbol=ABC+/0.parquet", id=[1])
    table.add_files()
    assert table.run_sql("SELECT symbol FROM t ORDER BY ALL") == ["ABC+", "BRK B", "META"]
    assert table.run_sql("SELECT count(*) FROM t WHERE symbol IN ('META', 'BRK B')") == ["2"]
