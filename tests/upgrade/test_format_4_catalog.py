"""A catalog of 75d8752, with deletions, promotions, decisions and a stored view, gives that release's rows."""

from concurrent.futures import ThreadPoolExecutor


def read_answers(catalog, *arguments):
    with ThreadPoolExecutor(4) as executor:
        return dict(executor.map(lambda sql: (sql, catalog.run_sql(sql, *arguments)), catalog.answers["queries"]))


def test_rows_and_positions_survive_a_refresh_and_gc(load_catalog):
    catalog = load_catalog("version-4-ticks")
    expected = catalog.answers["queries"]
    assert read_answers(catalog) == expected
    saved_result = catalog.cloud.run_command("result", catalog.answers["last_query_id"])
    assert saved_result.stdout.splitlines()[1:] == [*expected.values()][-1]

    catalog.run_table_command("refresh")

    assert read_answers(catalog) == expected
    assert read_answers(catalog, "--dataset-version", catalog.answers["version"]) == expected
    catalog.cloud.run_command("gc", "--version-retention", "0s")
    assert read_answers(catalog) == expected


def test_deleted_and_promoted_rows_are_still_remembered(load_catalog):
    catalog = load_catalog("version-4-ticks")
    body = catalog.read_file("plain/date=2026-01-05/a.parquet")
    for name in ["day_deleted", "promoted_without_source", "corrected", "row_deleted"]:
        catalog.put_file(f"{name}/date=2026-01-05/again.parquet", body, is_multipart=True)
        assert "again.parquet" in catalog.run_table_command("refresh", name, check=False).stderr
    assert read_answers(catalog) == catalog.answers["queries"]
