"""Each query of docs/cookbook.md gives DuckDB's answer."""

import re

import pytest

from harness.comparison import assert_tables_equal
from harness.process import REPOSITORY_DIRECTORY

*QUERIES, ORDERS_QUERY = re.findall(
    r"```sql\n(.*?);\n```", (REPOSITORY_DIRECTORY / "docs/cookbook.md").read_text(), re.S
)
ORDERS = """
    SELECT row_number() OVER (ORDER BY ts, trade_id) AS order_id, symbol, ts, price AS fill_price,
        if(size % 200 = 0, 'buy', 'sell') AS side
    FROM trades WHERE trade_id % 100 = 0
"""


def check_recipe(ticks, sql, *arguments, reference_prefix=""):
    # DuckDB breaks ASOF ties arbitrarily. A plain left join needs all tied rows.
    marked_sql = re.sub(r"(?<!\nLEFT JOIN) quotes ", " quotes /* keep last per symbol, ts */ ", sql)
    reference_sql = marked_sql if "ASOF" in sql else sql
    actual = ticks.cloud.run_query(sql, *arguments).table
    assert actual.num_rows > 0
    assert_tables_equal(actual, ticks.reference.run_query(reference_prefix + reference_sql))


@pytest.mark.parametrize("sql", QUERIES, ids=range(len(QUERIES)))
def test_recipe_equals_reference(ticks, sql):
    check_recipe(ticks, sql)


def test_recipe_for_local_orders_equals_reference(ticks, tmp_path):
    path = tmp_path / "orders.parquet"
    ticks.cloud.run_command("query", ORDERS, "--output", path)
    check_recipe(ticks, ORDERS_QUERY, "--table", f"orders={path}", reference_prefix=f"WITH orders AS ({ORDERS})")
