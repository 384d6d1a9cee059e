"""Catalogs of ordinary ticks give the rows that their release gave, in its order, before and after their conversion."""

import json
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace

import pytest

from harness.proxy import create_s3_error, forward_request, start_proxy

FIRST_PATH = "date=2026-01-05/a.parquet"
TICK_CATALOGS = [("version-1-ticks", False), ("version-2-ticks", False), ("version-2-ticks", True)]
TICK_CATALOGS += [("version-3-ticks", False)]
REFUSED_NAMES = {
    "ambiguous": ["mixed_inserted", "printable", "structs", "uuid_like_text"],
    "approximate": ["exact_floats", "expired_floats", "tied_uuids"],
    "history": ["inserted", "nested"],
    "optimized-types": [],
    "stale": ["inserted_blobs"],
    "uuids": [],
}
READ_ONLY_NAMES = ("doubled", "delta", "delta_pinned", "iceberg")


@pytest.fixture(params=TICK_CATALOGS, ids=lambda case: case[0] + "-refreshed" * case[1])
def catalog(request, load_catalog):
    return load_catalog(*request.param)


def read_tables(catalog, names, *arguments):
    def read_table(name):
        return name, catalog.run_sql(f"FROM {name} LIMIT 1000", *arguments)

    with ThreadPoolExecutor(4) as executor:
        return dict(executor.map(read_table, names))


def test_rows_and_their_order_survive_a_commit_a_refresh_and_gc(catalog):
    expected = catalog.answers["tables"]
    assert read_tables(catalog, expected) == expected
    catalog.run_sql("CREATE VIEW unrelated AS SELECT 1")
    assert read_tables(catalog, expected) == expected
    changed_names = ("doubled", "deleted_unseen", "overwritten_unseen", "restored_unseen")
    for _ in range(2):
        summary = catalog.run_table_command("refresh", *(expected.keys() - changed_names)).stderr
        assert read_tables(catalog, expected) == expected
    assert "read 0 footers" in summary
    assert read_tables(catalog, expected, "--dataset-version", catalog.answers["version"]) == expected
    catalog.cloud.run_command("gc", "--version-retention", "0s")
    assert read_tables(catalog, expected) == expected


def test_insert_and_optimize_need_no_refresh(catalog):
    tables = catalog.answers["tables"]
    names = [name for name in tables if name not in READ_ONLY_NAMES and not name.endswith("_unseen")]
    catalog.run_sql("; ".join(f"INSERT INTO {name} (id, date) VALUES (99, '2026-01-09')" for name in names))
    expected = {name: [*tables[name], "99,,,,2026-01-09"] for name in names}
    assert read_tables(catalog, names) == expected
    for name in {"plain", "optimized_refreshed", "inserted_optimized", "deleted_seen", "repeated_drop"} & {*names}:
        catalog.run_table_command("optimize", name, "--partition-by", "date", "--sort-by", "id")
        dates = [row[-10:] for row in expected[name]]
        expected[name].sort(key=lambda row, dates=dates: (dates.index(row[-10:]), int(row.split(",")[0])))
    catalog.run_table_command("refresh", *names)
    assert read_tables(catalog, names) == expected


@pytest.mark.parametrize("catalog_format", [1, 2, 3])
def test_user_who_may_not_write_the_catalog_reads_tables_results_and_history(load_catalog, catalog_format):
    def deny_catalog_writes(request):
        is_denied = request.method not in ("GET", "HEAD") and "/catalog/" in request.path
        return create_s3_error(403, "AccessDenied") if is_denied else forward_request(request)

    catalog = load_catalog(f"version-{catalog_format}-ticks")
    answers, variables = catalog.answers, catalog.cloud.variables
    with start_proxy(variables["AWS_ENDPOINT_URL_S3"], deny_catalog_writes) as proxy:
        catalog.cloud = replace(catalog.cloud, variables={**variables, "AWS_ENDPOINT_URL_S3": proxy.url})
        history = json.loads(catalog.cloud.run_command("history", "--limit", 999, "--format", "json").stdout)
        assert {entry["query_id"]: entry["sql"] for entry in history}.items() >= dict(answers["history"]).items()
        result = catalog.cloud.run_command("result", answers["history"][0][0])
        assert result.stdout.splitlines()[1:] == answers["saved_rows"]
        assert read_tables(catalog, answers["tables"], "--dataset-version", answers["version"]) == answers["tables"]


@pytest.mark.parametrize(
    ("catalog_format", "name", "decision", "expected_ids"),
    [
        # Format 2 did not record which deletions it had seen.
        (2, "deleted_unseen", [], "4 2 3 1 7"),
        (3, "deleted_unseen", ["promote"], "4 2 3 1 7"),
        (3, "deleted_unseen", ["refresh", "--missing-files", "drop"], "3 4"),
        (2, "overwritten_unseen", [], "1 9 3 4"),
        (3, "overwritten_unseen", [], "1 9 3 4"),
        (
            2,
            "restored_unseen",
            ["refresh", "--retire", f"version-2-ticks/restored_unseen/{FIRST_PATH}"],
            "4 2 20 3 1 7",
        ),
        (
            3,
            "restored_unseen",
            ["refresh", "--retire", f"version-3-ticks/restored_unseen/{FIRST_PATH}"],
            "4 2 20 3 1 7",
        ),
    ],
)
@pytest.mark.parametrize("is_backup", [False, True], ids=["original", "backup"])
def test_change_that_the_old_release_did_not_see(load_catalog, catalog_format, name, decision, expected_ids, is_backup):
    catalog = load_catalog(f"version-{catalog_format}-ticks")
    # The refresh of a backup asks about an overwritten source, as the next test shows.
    catalog.is_backup = is_backup and name != "overwritten_unseen"
    if decision:
        process = catalog.run_table_command("refresh", name, check=False)
        assert process.returncode == 1 and FIRST_PATH in process.stderr
        catalog.run_table_command(decision[0], name, *decision[1:])
    catalog.run_table_command("refresh", name)
    assert catalog.run_sql(f"SELECT id FROM {name} LIMIT 100") == f"{expected_ids} 12 14 13 11".split()


@pytest.mark.parametrize("catalog_format", [2, 3])
def test_plain_refresh_of_a_backup_keeps_a_day_that_was_promoted_and_overwritten_later(load_catalog, catalog_format):
    catalog, name = load_catalog(f"version-{catalog_format}-ticks"), "overwritten_unseen"
    process, url = catalog.run_table_command("refresh", name, check=False), catalog.get_url(f"{name}/{FIRST_PATH}")
    assert process.returncode == 1 and "may have promoted these files" in process.stderr
    catalog.run_table_command("promote", name, "--source", url, "--accept", url)
    catalog.run_table_command("refresh", name, "--retire", url)
    assert catalog.run_sql(f"FROM {name} LIMIT 100") == catalog.answers["tables"][name]


@pytest.mark.parametrize("catalog_format", [1, 2, 3])
def test_plain_refresh_of_a_backup_asks_about_a_later_correction_and_adds_the_next_day(load_catalog, catalog_format):
    catalog, path = load_catalog(f"version-{catalog_format}-ticks"), "plain/date=2026-01-05/corrected.parquet"
    catalog.put_file(path, {"id": [1, 2, 7, 8]})
    catalog.put_file("plain/date=2026-01-09/next.parquet", {"id": [99]})
    process = catalog.run_table_command("refresh", "plain", check=False)
    assert process.returncode == 1 and "corrected.parquet` may have replaced" in process.stderr
    catalog.run_table_command("refresh", "plain", "--retire", catalog.get_url(path))
    assert catalog.run_sql("FROM plain LIMIT 100") == [*catalog.answers["tables"]["plain"], "99,,,,2026-01-09"]


@pytest.mark.parametrize("catalog_format", [2, 3])
def test_converted_copies_follow_the_rules_of_parts_and_of_promoted_parts(load_catalog, catalog_format):
    catalog = load_catalog(f"version-{catalog_format}-ticks")
    catalog.run_table_command("refresh", "optimized_refreshed", "deleted_seen")
    body = catalog.read_file(f"plain/{FIRST_PATH}")
    catalog.delete_file(f"optimized_refreshed/{FIRST_PATH}")
    catalog.put_file(f"deleted_seen/{FIRST_PATH}", body)
    assert "--missing-files" in catalog.run_table_command("refresh", "optimized_refreshed", check=False).stderr
    catalog.run_table_command("refresh", "optimized_refreshed", "deleted_seen", "--missing-files", "drop")
    assert catalog.run_sql("SELECT id FROM optimized_refreshed WHERE date = '2026-01-05' LIMIT 9") == ["3", "4"]
    assert catalog.run_sql("FROM deleted_seen LIMIT 100") == catalog.answers["tables"]["deleted_seen"]
    catalog.put_file("deleted_seen/date=2026-01-05/moved.parquet", body, is_multipart=True)
    assert "--retire" in catalog.run_table_command("refresh", "deleted_seen", check=False).stderr


def test_months_with_leading_zeros_a_view_and_a_result_survive_later_changes(load_catalog):
    catalog, ticks = load_catalog("version-2"), ["1,08", "2,08", "3,09", "4,09", "5,07"]
    expected = {
        "FROM ticks": ticks,
        "FROM bars": ["07,5", "08,3", "09,7", "00,0"],
        "SELECT twice(sum(total)) FROM doubled": ["60"],
        "FROM result_e5d0ac16fd635c9b0af908ec": list("12345"),
    }
    assert "changed" not in catalog.run_table_command("refresh", "ticks", "bars").stderr
    for arguments in ([], ["--dataset-version", 21]):
        assert {sql: catalog.run_sql(sql, *arguments) for sql in expected} == expected
    assert catalog.run_sql("FROM ticks", "--dataset-version", 2) == ["1,08", "2,08", "4,09", "3,09"]
    catalog.put_file("ticks/month=10/0.parquet", {"id": [6]})
    for arguments in (["refresh", "ticks"], ["optimize", "ticks", "--sort-by", "id"], ["refresh", "ticks"]):
        catalog.run_table_command(*arguments)
        assert catalog.run_sql("FROM ticks ORDER BY id") == [*ticks, "6,10"]


@pytest.mark.parametrize("name", REFUSED_NAMES)
def test_misread_tables_that_format_3_refreshed_give_its_rows_or_are_refused(load_catalog, name):
    catalog, refused_names = load_catalog(f"version-2-{name}", is_refreshed=True), []
    for table, expected in catalog.answers["tables"].items():
        process = catalog.cloud.run_command("query", f'FROM "{table}" LIMIT 1000', check=False)
        if "an earlier release" in process.stderr:
            refused_names.append(table)
        else:
            assert process.stdout.splitlines()[1:] == expected, (table, process.stderr)
    assert refused_names == REFUSED_NAMES[name]
