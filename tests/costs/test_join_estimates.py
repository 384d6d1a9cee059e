"""Estimates of joins, which decide whether a query is refused for its cost."""


def test_join_on_a_unique_key_has_a_small_estimate(cloud, tmp_path):
    cloud = cloud.with_catalog(f"catalogs/{tmp_path.name}")
    cloud.run_command("query", "CREATE TABLE orders AS SELECT range AS id FROM range(1000000)")
    sql = "SELECT count(*) FROM orders" + "".join(f" JOIN orders o{index} USING (id)" for index in range(5))
    assert cloud.estimate_query(sql)["cost_dollars"] < 0.01
