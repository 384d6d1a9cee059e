"""The stored partitions of an earlier release are computed again, and its sorted parts stay."""

from tests.support.view_status import get_status, refresh_views


def test_partitions_of_an_earlier_dialect_are_not_read(load_catalog):
    catalog = load_catalog("version-4-views")
    assert get_status(catalog.cloud) == "0 partitions stored; missing: 1 to 2"
    expected = catalog.run_sql(f"{catalog.answers['query']} ORDER BY ALL")
    assert catalog.run_sql("FROM v ORDER BY ALL") == expected
    assert refresh_views(catalog.cloud) == ["1 to 2"]
    assert catalog.run_sql("FROM v ORDER BY ALL") == expected
    assert catalog.run_sql("SELECT DISTINCT filename LIKE '%/coldq/catalog/%' FROM t") == ["true"]
