"""A plan that exceeds the size of an invocation."""

from random import Random

from tests.support.parquet_files import add_files


def test_columns_with_long_names_do_not_exceed_the_payload_limit(cloud, tmp_path):
    random = Random(0)
    columns = {f"c{random.randbytes(100_000).hex()}": [1] for _ in range(50)}
    cloud, _ = add_files(cloud, tmp_path, {"0.parquet": columns})

    header, row = cloud.run_command("query", "FROM t", "--timeout=5m").stdout.split()

    assert header.split(",") == list(columns) and row.split(",") == ["1"] * len(columns)
