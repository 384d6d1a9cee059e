"""A slow writer commits although another client tries to commit during each of its attempts."""

from concurrent.futures import ThreadPoolExecutor
from threading import Event, Lock
from urllib.parse import unquote

import pytest

from harness.objects import list_paths
from harness.proxied_command import run_proxied_command
from harness.proxy import forward_request
from tests.support.optimized_tables import Table

MAX_COMPETITOR_COUNT = 8
POSTPONED_LISTING_COUNT = 3


def run_competitor(cloud, sql, has_settled):
    """Sets `has_settled` once `sql` has ended, or polls the versions instead of committing."""
    listings = []

    def count_listings(request, _):
        if request.method == "GET" and "catalog/versions/" in unquote(request.target.partition("?")[2]):
            listings.append(request)
            if len(listings) >= POSTPONED_LISTING_COUNT:
                has_settled.set()
        return forward_request(request)

    try:
        return run_proxied_command(cloud, count_listings, "query", sql)
    finally:
        has_settled.set()


@pytest.mark.parametrize(
    ("arguments", "other_sql", "expected_ids"),
    [
        (["query", "INSERT INTO t VALUES (3)"], "CREATE OR REPLACE VIEW v AS SELECT 1", ["1", "2", "3"]),
        (["query", "DELETE FROM t WHERE id = 1"], "INSERT INTO t VALUES (9)", ["2"]),
        (["table", "refresh", "t"], "INSERT INTO t VALUES (9)", ["1", "2", "4"]),
    ],
    ids=["insert", "delete", "refresh"],
)
def test_writer_commits_beside_a_stream_of_commits(cloud, arguments, other_sql, expected_ids):
    table, competitors, lock = Table(cloud), {}, Lock()
    table.put_file("a.parquet", id=[1, 2])
    table.add_files()
    table.put_file("b.parquet", id=[4])

    def start_competitor(request, _):
        if request.method == "PUT" and request.path.rpartition("/catalog/versions/")[2].isdigit():
            with lock:
                if request.path not in competitors and len(competitors) < MAX_COMPETITOR_COUNT:
                    has_settled = Event()
                    competitors[request.path] = executor.submit(run_competitor, table.cloud, other_sql, has_settled)
                    has_settled.wait()
        return forward_request(request)

    with ThreadPoolExecutor(MAX_COMPETITOR_COUNT) as executor:
        run_proxied_command(table.cloud, start_competitor, *arguments).check_returncode()
    assert 1 < len(competitors) < MAX_COMPETITOR_COUNT
    for competitor in competitors.values():
        competitor.result().check_returncode()
    assert table.read_rows() == expected_ids + ["9"] * len(competitors) * ("INSERT" in other_sql)
    assert not list_paths(table.cloud, "catalog/versions/0-reserved")
