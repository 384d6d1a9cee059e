"""The queries over months and years get distributed, pruned plans on a 14 TB catalog that has only footers."""

from benchmarks.archive.bucket import QUOTES_PER_TRADE, FooterBucket
from benchmarks.archive.catalog import ARCHIVE, index_archive
from benchmarks.archive.footers import COLUMNS
from benchmarks.archive.queries import ALL_CLASSES, OPEN_CLASS, bind_query
from benchmarks.queries import load_queries
from harness.cloud import start_cloud

# A day has 40 files of quotes and 2 of trades. Smaller files would prune better, and take longer to index.
ROWS_PER_FILE = 72_500_000
ROW_GROUPS_PER_FILE = 4


def count_bytes(table, day_count, column_names):
    row_count = day_count * ARCHIVE.quotes_per_day // (QUOTES_PER_TRADE if table == "trades" else 1)
    names = ["symbol", *column_names.split()]
    return row_count * sum(column.bytes_per_row for column in COLUMNS[table] if column.name in names)


def count_asof_bytes(day_count):
    return count_bytes("trades", day_count, "ts price size") + count_bytes("quotes", day_count, "ts bid ask")


# The used columns of the query's days, in the files that can have its symbols.
MAX_SCANNED_BYTES = {
    "daily_bars_history": count_bytes("trades", ARCHIVE.day_count, "price size") / 2,
    "latest_month_depth": count_bytes("quotes", 22, "venue bid_size ask_size"),
    "monthly_order_imbalance": count_asof_bytes(21),
    "monthly_quote_statistics": count_bytes("quotes", 21, "ts bid ask condition"),
    "quarterly_quote_to_trade_ratio": count_bytes("quotes", 63, "venue") + count_bytes("trades", 63, "venue"),
    # A year has 12 events a day, each in one or two of 40 files. The stages `prune` select their pages.
    "quotes_at_events": count_bytes("quotes", 252, "ts bid ask") * 0.3,
    "trailing_vwap_deviation": count_bytes("trades", 63, "ts price size") / 4,
    "universe_effective_spread": count_asof_bytes(126) / 2,
    "universe_realized_variance": count_bytes("trades", 252, "ts price size"),
    "universe_volume_surges": count_bytes("trades", ARCHIVE.day_count, "size"),
    "yearly_spread_profile": count_bytes("quotes", 252, "ts bid ask") * 3 / 40,
    "yearly_venue_share": count_bytes("trades", 252, "venue price size"),
}
WHOLE_MARKET_PREFIXES = ("monthly_", "quarterly_", "yearly_venue_")
JOIN_PRUNED_NAMES = ("quotes_at_events", "universe_volume_surges")


def test_plans_read_only_the_needed_days_symbols_and_columns(tmp_path):
    """One test covers all queries, so that only one pytest process builds the catalog."""
    bucket = FooterBucket(ARCHIVE, ROWS_PER_FILE, ROW_GROUPS_PER_FILE)
    assert bucket.count_bytes() >= 14e12
    index_archive(bucket, tmp_path)
    with start_cloud(tmp_path, node_count=1) as cloud:
        for query in load_queries(classes=ALL_CLASSES):
            estimate = cloud.estimate_query(bind_query(query, ARCHIVE.seed, ARCHIVE.list_days(), ARCHIVE.tickers).sql)
            scanned_bytes, description = estimate["bytes_scanned"], f"{query.name}: {estimate}"
            assert scanned_bytes > 0, description
            assert min(scanned_bytes / 1e9, 2000) <= estimate["worker_count"] <= 2000, description
            if query.query_class != OPEN_CLASS:
                continue
            assert scanned_bytes <= MAX_SCANNED_BYTES[query.name] * 1.01, description
            if query.name.startswith(WHOLE_MARKET_PREFIXES):
                assert scanned_bytes >= MAX_SCANNED_BYTES[query.name] * 0.9, description
            if query.name in JOIN_PRUNED_NAMES:
                assert any("prune" in stage["label"] for stage in estimate["stages"]), description
