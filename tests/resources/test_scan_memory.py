"""Files whose decoded row groups exceed a worker's memory. The launcher kills a worker that passes the limit."""

import pyarrow as pa
import pytest
from pyarrow import parquet

from harness.cloud import start_cloud
from harness.dataset import upload_tables
from harness.launcher import write_profile

ROW_COUNT, VALUE_LENGTH = 8192, 50_000
WRITER_OPTIONS = {
    "page_index": {"row_group_size": 256, "write_page_index": True},
    "one_row_group": {"row_group_size": ROW_COUNT},
    "tiny_row_groups": {"row_group_size": 16},
    "dictionary": {"row_group_size": ROW_COUNT, "use_dictionary": True},
    "version_2_pages": {"row_group_size": ROW_COUNT, "data_page_version": "2.0", "write_page_checksum": True},
}


@pytest.fixture(scope="module")
def small_cloud(create_module_directory):
    """Its workers have 256 MB of memory."""
    directory = create_module_directory("cloud")
    with start_cloud(directory, profile=write_profile(directory, memory_mb=256), node_count=1) as cloud:
        yield cloud


@pytest.fixture
def fetch_value(small_cloud, tmp_path):
    """`fetch_value(sql, table, **writer_options)` runs `sql` on `table` as `t`. No worker may be killed."""

    def fetch(sql, table, **writer_options):
        parquet.write_table(table, tmp_path / "0.parquet", **writer_options)
        cloud = upload_tables(small_cloud, {"t": tmp_path})[0]
        initial_kill_count = cloud.get_status()["limit_kill_count"]
        value = cloud.run_query(sql, worker_count=1).table[0][0].as_py()
        assert cloud.get_status()["limit_kill_count"] == initial_kill_count
        return value

    return fetch


@pytest.mark.parametrize("name", WRITER_OPTIONS)
def test_long_values_are_scanned(fetch_value, name):
    values = pa.array([f"{index % 16:06}{'x' * VALUE_LENGTH}" for index in range(256)])
    table = pa.table({"body": pa.chunked_array([values] * (ROW_COUNT // len(values)))})
    options = {"compression": "zstd", "write_batch_size": 4, "use_dictionary": False, **WRITER_OPTIONS[name]}
    sql = "SELECT sum(strlen(body || 'y')) FROM t"
    assert fetch_value(sql, table, **options) == ROW_COUNT * (VALUE_LENGTH + 7)


def test_long_values_after_short_ones_are_scanned(fetch_value):
    chunks = [pa.array(["x"] * 100_000), *[pa.array(["x" * VALUE_LENGTH] * 256)] * 32]
    options = {"compression": "zstd", "write_batch_size": 4, "use_dictionary": False}
    total = fetch_value("SELECT sum(strlen(body)) FROM t", pa.table({"body": pa.chunked_array(chunks)}), **options)
    assert total == 100_000 + ROW_COUNT * VALUE_LENGTH


@pytest.mark.parametrize("has_page_index", [False, True])
def test_long_lists_are_scanned(fetch_value, has_page_index):
    table = pa.table({"levels": pa.chunked_array([pa.array([list(range(5000))] * 64)] * (ROW_COUNT // 64))})
    options = {"compression": "zstd", "write_page_index": has_page_index}
    assert fetch_value("SELECT sum(levels[-1]) FROM t", table, **options) == ROW_COUNT * 4999


@pytest.mark.parametrize("row_count", [2_800_000, 3_500_000])
def test_nested_column_beside_large_flat_ones_is_scanned(fetch_value, row_count):
    values = pa.array(range(row_count), pa.int64())
    columns = {f"value_{index}": values for index in range(9)}
    levels = pa.ListArray.from_arrays(pa.array(range(row_count + 1), pa.int32()), values)
    sql = f"SELECT count(*) FILTER (least({', '.join(columns)}) = levels[1]) FROM t"
    options = {"row_group_size": row_count, "compression": "none", "use_dictionary": False}
    assert fetch_value(sql, pa.table({**columns, "levels": levels}), **options) == row_count


@pytest.mark.parametrize(
    ("sql", "expected"),
    [
        ("SELECT body[:6] FROM (FROM t ORDER BY body LIMIT 1 OFFSET 8000)", "008000"),
        ("SELECT count(*) FILTER (b < body) FROM (SELECT body, lag(body) OVER (ORDER BY -id) AS b FROM t)", 0),
        ("SELECT sum(strlen(a.body) + a.id - b.id) FROM t a ASOF JOIN t b ON a.id > b.id", 8191 * (VALUE_LENGTH + 7)),
        ("SELECT sum(b.body[:6]::INT) FROM t a ASOF JOIN t b ON a.id > b.id", sum(range(8191))),
    ],
    ids=["top_k", "sort", "filter", "asof_matches"],
)
def test_long_values_pass_through_operators(fetch_value, sql, expected):
    starts = range(0, ROW_COUNT, 256)
    chunks = [[f"{index:06}{'x' * VALUE_LENGTH}" for index in range(start, start + 256)] for start in starts]
    table = pa.table({"id": range(ROW_COUNT), "body": pa.chunked_array(chunks)})
    options = {"row_group_size": 256, "compression": "zstd", "write_batch_size": 4, "use_dictionary": False}
    assert fetch_value(sql, table, **options) == expected
