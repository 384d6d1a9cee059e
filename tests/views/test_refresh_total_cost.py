"""`table refresh --max-total-cost` limits the queries of all views together."""

import json

from tests.support.command_errors import get_error
from tests.support.statements import run_sql

LIMIT_DOLLARS = 0.0001


def test_failed_queries_count_against_the_total(cloud, tmp_path):
    cloud = cloud.with_catalog(tmp_path.name)
    query = "SELECT day, sum(text::INTEGER) AS total FROM t GROUP BY day"
    views = "".join(f"CREATE MATERIALIZED VIEW v{index} PARTITION BY day AS {query};" for index in range(12))
    run_sql(cloud, f"CREATE TABLE t AS SELECT 1 AS day, 'x' || range AS text FROM range(3); {views}")

    assert "--max-total-cost" in get_error(cloud, "table", "refresh", "--max-total-cost", LIMIT_DOLLARS)

    history = json.loads(cloud.run_command("history", "--format=json").stdout)
    _, *earlier_costs = (entry["cost_dollars"] for entry in history if entry["sql"].startswith("-- refresh"))
    assert sum(earlier_costs) < LIMIT_DOLLARS
