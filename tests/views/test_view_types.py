"""A materialized view has the UUIDs and zoned times of its query, whichever partitions are stored."""

from uuid import UUID

import duckdb
import pytest

from tests.support.parquet_files import upload_files
from tests.support.statements import run_sql
from tests.support.view_status import get_status, refresh_views

FIRST_ID, SECOND_ID = (str(UUID(int=0xABCDEF << 64 | number)) for number in (0xA, 0xB))
NEW_YORK = "America/New_York"
TYPED_ROWS = f"""FROM (VALUES (1, '{FIRST_ID}'::UUID, TIMETZ '12:00:00+00'), (2, '{SECOND_ID}', '15:00:00+00'),
    (2, NULL, NULL)) AS rows(day, id, clock)"""
TEXT_ROWS = f"FROM (VALUES (1, '{FIRST_ID.upper()}'), (3, '{SECOND_ID.upper()}'), (3, 'n/a')) AS rows(day, id)"


@pytest.fixture
def typed_cloud(cloud, tmp_path):
    """`typed` has UUIDs and zoned times, `texts` has uppercase text, and `mixed` has both files."""
    for name, rows in (("typed", TYPED_ROWS), ("texts", TEXT_ROWS)):
        (tmp_path / name).mkdir()
        duckdb.execute(f"COPY ({rows}) TO '{tmp_path / name}/0.parquet'")
    cloud, url = upload_files(cloud, tmp_path, {})
    cloud.add_tables({"typed": f"{url}typed", "texts": f"{url}texts", "mixed": url})
    return cloud


def run_in_zone(cloud, zone, sql):
    """Returns `None` for an error about a zoned time."""
    process = cloud.run_command("query", f"SET TimeZone = '{zone}'; {sql}", check=False)
    assert process.returncode == 0 or "TIME WITH TIME ZONE" in process.stderr, process.stderr
    return None if process.returncode else process.stdout.splitlines()[1:]


def assert_readers_agree(cloud, query, readers):
    """Each of `readers` is a time zone, and a query of the view `{}`."""
    run_sql(cloud, f"CREATE MATERIALIZED VIEW v PARTITION BY day AS {query}; CREATE VIEW plain AS {query}")
    changes = ["SELECT 1", "REFRESH MATERIALIZED VIEW v"]
    changes += [f"INSERT INTO {name} (day, id) VALUES (3, '{FIRST_ID.upper()}')" for name in ("typed", "texts")]
    for change in changes:
        run_sql(cloud, change)
        for zone, sql in readers:
            expected = run_in_zone(cloud, zone, sql.replace("{}", "plain"))
            assert run_in_zone(cloud, zone, sql.replace("{}", "v")) == expected, (change, zone, sql)


@pytest.mark.parametrize(
    "query",
    [
        "SELECT day, coalesce(id, 'none') AS id FROM typed",
        "SELECT day, id::VARCHAR AS id FROM typed",
        "SELECT day, id FROM mixed",
        "SELECT day, id FROM texts UNION ALL SELECT day, id FROM typed",
        "SELECT day, max(id) AS id FROM typed t WHERE id IN (SELECT id FROM texts WHERE day = t.day) GROUP BY day",
        "WITH m AS (SELECT day, id, count(*) FROM mixed GROUP BY ALL) SELECT day, id FROM m JOIN m n USING (day, id)",
    ],
)
def test_uuids_compare_as_in_the_query(typed_cloud, query):
    conditions = f"id = '{FIRST_ID.upper()}', id IN (SELECT id FROM texts), id::BLOB"
    assert_readers_agree(typed_cloud, query, [("UTC", f"SELECT *, {conditions} FROM {{}} ORDER BY ALL")])


def test_nested_leaves_keep_their_types(typed_cloud):
    query = "SELECT day, {'note': 'A', 'ids': [id], 'clock': clock} AS entry FROM typed"
    readers = [f"entry.ids[1] = '{FIRST_ID.upper()}', entry.note", "entry.clock < '13:00:00+02'"]
    assert_readers_agree(typed_cloud, query, [("UTC", f"SELECT {items} FROM {{}} ORDER BY ALL") for items in readers])


def test_time_keeps_its_zone(typed_cloud):
    cases = [("UTC", "< '13:00:00+02'"), ("UTC", "< '13:00:00'"), (NEW_YORK, "< '10:00:00'"), (NEW_YORK, "IS NULL")]
    readers = [(zone, f"SELECT count(*) FROM {{}} WHERE clock {test}") for zone, test in cases]
    assert_readers_agree(typed_cloud, "FROM typed", readers)


def test_times_are_compared_in_the_zone_of_the_view(typed_cloud):
    query = "SELECT day, count(*) FILTER (clock < '13:00:00') FROM typed GROUP BY day ORDER BY day"
    run_sql(typed_cloud, f"CREATE MATERIALIZED VIEW v PARTITION BY day AS {query}")
    assert run_in_zone(typed_cloud, NEW_YORK, "FROM v") == ["1,1", "2,0"]
    run_in_zone(typed_cloud, NEW_YORK, f"CREATE MATERIALIZED VIEW w PARTITION BY day AS {query}")
    assert run_in_zone(typed_cloud, "UTC", "FROM w") == run_in_zone(typed_cloud, NEW_YORK, query)


@pytest.mark.parametrize(
    ("rows", "changed_table"),
    [
        ("SELECT typed.id FROM typed JOIN texts USING (id)", "texts"),
        ("SELECT id FROM typed UNION ALL SELECT id FROM texts", "texts"),
        ("SELECT id FROM mixed", "mixed"),
    ],
)
def test_text_invalidates_the_partition_of_its_uuid(typed_cloud, rows, changed_table):
    query = f"SELECT (hash(id) % 64)::INTEGER AS bucket, id, count(*) FROM ({rows}) GROUP BY id"
    run_sql(typed_cloud, f"CREATE MATERIALIZED VIEW v PARTITION BY bucket AS {query}")
    for change in ("SELECT 1", f"INSERT INTO {changed_table} (id) VALUES ('{FIRST_ID.upper()}')"):
        run_sql(typed_cloud, change)
        expected = run_sql(typed_cloud, f"{query} ORDER BY ALL")
        assert run_sql(typed_cloud, "FROM v ORDER BY ALL") == expected
        refresh_views(typed_cloud, "v")
        assert run_sql(typed_cloud, "FROM v ORDER BY ALL") == expected
        assert get_status(typed_cloud).endswith("missing: none")


def test_sum_of_a_date_and_a_zoned_time_is_stored_as_an_instant(typed_cloud):
    query = "SELECT day, DATE '2026-01-04' + day + clock AS ts FROM typed WHERE day = 1"
    run_sql(typed_cloud, f"CREATE MATERIALIZED VIEW v PARTITION BY day AS {query}; CREATE TABLE stored AS {query}")
    for change in ("SELECT 1", "REFRESH MATERIALIZED VIEW v"):
        run_sql(typed_cloud, change)
        assert run_in_zone(typed_cloud, NEW_YORK, "SELECT hour(ts) FROM (FROM v UNION ALL FROM stored)") == ["7", "7"]
    run_in_zone(typed_cloud, NEW_YORK, "DELETE FROM typed WHERE hour(DATE '2026-01-05' + clock) = 7")
    assert run_sql(typed_cloud, "FROM v") == []
