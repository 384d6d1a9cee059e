"""A materialized view that reads others is valid whichever of their partitions are stored."""

import uuid
from itertools import pairwise

import pytest

from tests.support.statements import run_sql
from tests.support.view_status import get_status, refresh_views


@pytest.fixture
def own_cloud(cloud):
    cloud = cloud.with_catalog(f"catalogs/{uuid.uuid4().hex}")
    run_sql(cloud, "CREATE TABLE t AS SELECT n % 3 AS day, n AS ts, n % 4 AS size FROM range(12) r(n)")
    return cloud


@pytest.mark.parametrize(
    ("inner_query", "outer_query"),
    [
        ("FROM t ORDER BY day, ts DESC", "FROM {} WHERE size > 0"),
        (
            "FROM t",
            "SELECT l.*, r.ts AS match FROM {} l ASOF JOIN t r ON l.day = r.day AND l.ts >= r.ts AND l.size <> r.size",
        ),
    ],
)
def test_outer_view_stays_readable_once_the_inner_one_is_stored(own_cloud, inner_query, outer_query):
    run_sql(own_cloud, f"CREATE MATERIALIZED VIEW base PARTITION BY day AS {inner_query}")
    run_sql(own_cloud, f"CREATE MATERIALIZED VIEW v PARTITION BY day AS {outer_query.format('base')}")
    for day in (1, 5):
        run_sql(own_cloud, f"INSERT INTO t VALUES ({day}, 20, 1)")
        expected = run_sql(own_cloud, f"FROM ({outer_query.format(f'({inner_query})')}) ORDER BY ALL")
        for names in (["base"], []):
            refresh_views(own_cloud, *names)
            assert run_sql(own_cloud, "FROM v ORDER BY ALL") == expected
        assert get_status(own_cloud).endswith("missing: none")


def test_long_chain_is_within_the_operator_limit(own_cloud):
    names = ["t", *(f"v{index}" for index in range(14))]
    statements = (
        f"CREATE MATERIALIZED VIEW {name} PARTITION BY day AS SELECT day, size + 1 AS size FROM {previous}"
        for previous, name in pairwise(names)
    )
    run_sql(own_cloud, "; ".join(statements))
    assert run_sql(own_cloud, f"SELECT min(size) FROM {names[-1]}") == ["14"]
