"""Archived old days keep no command from working on the later ones."""

import re
from dataclasses import replace

import pytest

from harness.proxied_command import run_proxied_command
from harness.proxy import forward_request
from tests.support.optimized_tables import OPTIMIZE_BY_DAY, Table
from tests.support.view_status import get_status

# More than the steps that start at once.
ARCHIVED_DAYS = range(10, 20)


@pytest.fixture
def table(cloud):
    def report_archived_files(request, process):
        response = forward_request(request)
        body = re.sub(rb"(/old.parquet</Key>.*?<StorageClass>)\w*", rb"\1DEEP_ARCHIVE", response.body)
        return replace(response, body=body) if "list-type" in request.target else response

    table = Table(cloud)
    for day in [*ARCHIVED_DAYS, 20, 21]:
        table.put_file(f"day={day}/{'old' if day in ARCHIVED_DAYS else 'new'}.parquet", id=[2, 1])
    table.add_files()
    assert run_proxied_command(table.cloud, report_archived_files, "table", "refresh").returncode == 0
    return table


def test_optimize_sorts_the_later_days(table):
    assert "archived" in table.cloud.run_command("table", "optimize", "t", *OPTIMIZE_BY_DAY, check=False).stderr
    assert table.run_sql("SELECT id FROM t WHERE day >= 20") == ["1", "2", "1", "2"]


def test_view_stores_the_later_days(table):
    table.run_sql("CREATE MATERIALIZED VIEW v PARTITION BY day AS SELECT day, sum(id) AS total FROM t GROUP BY day")
    assert "archived" in table.cloud.run_command("query", "REFRESH MATERIALIZED VIEW v", check=False).stderr
    assert get_status(table.cloud) == "2 partitions stored; missing: 10 to 19"


def test_doctor_passes(table):
    assert "1 other table is archived" in table.cloud.run_command("doctor").stderr
