"""Small statements whose plans or states must not grow faster than their input."""

import pyarrow as pa


def test_full_join_of_many_tables_merges_their_keys(load_tables):
    dataset = load_tables(series=pa.table({"id": range(12), "size": [None, *range(11)]}))
    join = " FULL JOIN (SELECT id, size AS size_{0} FROM series WHERE id % 5 <> {0} % 5) USING (id)"
    dataset.check_query("FROM series" + "".join(map(join.format, range(24))) + " ORDER BY id")


def test_deeply_nested_coalesce_gives_the_first_value(load_tables):
    dataset = load_tables(series=pa.table({"id": range(12), "size": [None, *range(11)]}))
    dataset.check_query(f"SELECT {'coalesce(' * 30}size{', id + 100)' * 30} AS size FROM series ORDER BY id")


def test_approx_top_k_of_many_distinct_values_fits_in_memory(cloud):
    sql = "SELECT approx_top_k(if(i % 2 = 0, 0, i), 1)[1] AS value FROM range(400000) r(i)"
    assert cloud.run_query(sql, worker_count=1).table.to_pylist() == [{"value": 0}]
