"""Cells of key ranges do not each read a part of every day's file."""

from harness.dataset import generate_ticks, load_dataset


def test_groups_by_date_and_symbol_get_cells_within_each_day(cloud, tmp_path):
    sizes = ("--days", 12, "--quotes-per-day", 400_000, "--symbols", 2000, "--top-symbol-percent", 2)
    dataset = load_dataset(
        cloud, generate_ticks(tmp_path, "--layout", "sorted", "--rows-per-row-group", 20_000, *sizes)
    )
    sql = "SELECT date, symbol, median(bid_size) AS size FROM quotes GROUP BY ALL"
    narrow, wide = (dataset.check_query(sql, worker_count=count).statistics for count in (1, 20))
    assert wide["bytes_exchanged"] == 0
    assert wide["bytes_scanned"] < 1.5 * narrow["bytes_scanned"]
