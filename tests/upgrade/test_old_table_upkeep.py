"""Sequences of changes and commands on the tables of `tests/data/README.md`."""

import json

import pytest

from tests.support.old_catalogs import OldCatalog
from tests.support.substituted_types import FIRST, SECOND


def check_command(catalog, command, message=None):
    """Without `message`, the `coldq table` command must succeed. `URL/` stands for the catalog's prefix."""
    process = catalog.run_table_command(*command.replace("URL/", catalog.get_url("")).split(), check=False)
    assert (process.returncode, (message or "") in process.stderr) == (int(bool(message)), True), process.stderr


def check_rows(catalog, sql, expected=""):
    assert catalog.run_sql(sql) == expected.split()


def check_refusal(catalog, sql, message):
    process = catalog.cloud.run_command("query", sql, check=False)
    assert process.returncode == 1 and message in process.stderr, process.stdout + process.stderr


def delete_files(catalog, directory, names):
    for name in names.split():
        catalog.delete_file(f"{directory}/{name}.parquet")


def delete_objects(catalog, prefix):
    for path in [path for path in catalog.list_paths() if path.startswith(prefix)] or pytest.fail(prefix):
        catalog.delete_file(path)


def copy_file(catalog, path, new_path):
    catalog.put_file(new_path, catalog.read_file(path), is_multipart=True)


def add_iceberg_tables(catalog, names):
    for name in names.split():
        paths = [path for path in catalog.list_paths() if path.startswith(f"{name}/metadata/0") and ".json" in path]
        check_command(catalog, f"add {name} URL/{max(paths)}")


def archive_file(catalog, path):
    catalog.archived_paths.add(path)


put_file, move_file = OldCatalog.put_file, OldCatalog.move_file
FEATURES = {"readerFeatures": ["future"], "writerFeatures": ["future"]}
FUTURE_COMMIT = json.dumps({"protocol": {"minReaderVersion": 3, "minWriterVersion": 7, **FEATURES}}).encode()
HIDDEN = "starts with `.` or `_`"

# Each has a catalog without `version-`, and its steps. A step is a function and its arguments after the catalog.
SCENARIOS = {
    "listed_compaction_of_deleted_originals": [
        "2",
        (check_command, "refresh compacted", "compacted/day=1/all.parquet"),
        (check_command, "refresh compacted --retire URL/compacted/day=1/", "compacted/day=1/all.parquet"),
        (check_command, "refresh compacted --retire URL/compacted/day=1/all.parquet", "--missing-files drop"),
        (check_command, "refresh compacted --retire URL/compacted/day=1/all.parquet --missing-files drop"),
        (check_rows, "SELECT count(*) = count(DISTINCT id) FROM compacted", "true"),
    ],
    "moved_original": [
        "2-approximate",
        (move_file, "moved/dt=1/a.parquet", "moved/dt=2/a.parquet"),
        (check_command, "refresh moved", "moved/dt=1/a.parquet"),
    ],
    "moved_original_without_a_recorded_size": [
        "2-retired",
        (move_file, "expired/day=1/a.parquet", "expired/day=5/a.parquet"),
        (check_command, "refresh expired", "expired/day=1/a.parquet"),
        (check_command, "refresh expired --retire URL/expired/day=5/a.parquet"),
        (check_rows, "SELECT id, day FROM expired", "1,1 2,2"),
    ],
    "moved_original_of_a_copy_with_inserted_rows": [
        "3-retired",
        (move_file, "inserted/day=1/a.parquet", "inserted/day=5/a.parquet"),
        (check_command, "refresh inserted", "inserted/day=1/a.parquet"),
        (check_command, "refresh inserted --retire URL/inserted/day=5/a.parquet"),
        (check_rows, "SELECT id, day FROM inserted ORDER BY id", "1,1 2,2 3,1"),
    ],
    "column_copied_under_its_stored_type": [
        "2-retired",
        (check_rows, "SELECT id, typeof(id) FROM widened", "1,BIGINT 2,BIGINT"),
        (delete_files, "widened/day=1", "a"),
        (check_command, "refresh widened"),
        (check_rows, "SELECT id, typeof(id) FROM widened", "1,BIGINT 2,BIGINT"),
    ],
    "restored_original_of_a_copy_with_inserted_rows": [
        "2-refreshed",
        (move_file, "restored/day=1/a.parquet", "restored/day=1/a.parquet"),
        (check_command, "refresh restored", "--retire"),
        (check_command, "refresh restored --retire URL/restored/day=1/a.parquet"),
        (check_rows, "SELECT id, day FROM restored ORDER BY id", "1,1 2,1"),
    ],
    "copied_compaction_with_deleted_inputs": [
        "3-compacted",
        (delete_files, "two_outputs", "a b c"),
        (check_command, "refresh two_outputs", "--missing-files"),
        (check_command, "refresh two_outputs --missing-files drop"),
        (check_rows, "SELECT id FROM two_outputs ORDER BY id", "1 2 3 4 5 6 7"),
    ],
    "copied_compaction_of_format_2_with_deleted_inputs": [
        "2-refreshed",
        (delete_files, "compacted/day=1", "input"),
        # Format 2 may have seen that deletion, so the copy is promoted with all its rows.
        (check_command, "refresh compacted"),
        (check_rows, "SELECT id, day FROM compacted ORDER BY id", "1,1 1,1 2,1"),
        (check_command, "remove compacted"),
        (check_command, "add compacted URL/compacted"),
        (check_rows, "SELECT id, day FROM compacted ORDER BY id", "1,1 2,1"),
    ],
    "deleted_originals_with_equal_rows": [
        "3-compacted",
        (delete_files, "repeated", "a b"),
        (check_command, "promote repeated"),
        (check_command, "refresh repeated"),
        (check_rows, "FROM repeated", "1 1 5 6"),
    ],
    "new_day_that_resembles_a_deleted_original": [
        "2-daily",
        (put_file, "lists/day=3/0.parquet", {"id": [1, 2], "v": [[6], [5]]}),
        (delete_files, "lists/day=1", "0"),
        (check_command, "refresh lists", "lists/day=1/0.parquet"),
        (check_command, "refresh lists --accept URL/lists/day=3/0.parquet"),
        (check_rows, "SELECT v[1] FROM lists ORDER BY day, id", "5 6 0 6 5"),
    ],
    "column_that_no_file_has_any_more": [
        "2-approximate",
        (put_file, "overwritten/b.parquet", {"id": [2], "v": [2]}),
        (put_file, "nulls/b.parquet", {"id": [2], "v": [2]}),
        (put_file, "fields/b.parquet", {"id": [2], "v": [2], "s": [{"x": 2}]}),
        (put_file, "moved/b.parquet", {"id": [2]}),
        (put_file, "deleted/b.parquet", {"id": [2], "v": [2]}),
        (delete_files, "deleted", "a"),
        (check_command, "refresh overwritten nulls fields moved deleted"),
        (check_rows, "FROM deleted ORDER BY id", "1,1 2,2"),
        (check_rows, "FROM overwritten ORDER BY id", "1,1 2,2"),
        (check_rows, "FROM nulls ORDER BY id", "1,1, 2,2,"),
        (check_refusal, "SELECT s.y FROM fields", "y"),
        (check_rows, "FROM moved ORDER BY id", "1 2"),
    ],
    "directory_that_becomes_a_partition": [
        "2-stale",
        (check_command, "refresh stored"),
        (check_rows, "SELECT id, day FROM stored ORDER BY id", "2, 3,3 4,4"),
    ],
    "inserted_null_partition_value": [
        "2-approximate",
        (check_rows, "SELECT count(*), count(day) FROM null_day", "201,200"),
        (check_command, "refresh null_day"),
        (check_rows, "SELECT count(*), count(day) FROM null_day", "201,200"),
    ],
    "rounded_values_without_an_index": [
        "2-approximate",
        (check_command, "refresh expired_floats"),
        (check_refusal, "SELECT v FROM expired_floats WHERE id = 1", "accept-values"),
        (check_rows, "SELECT count(id) FROM expired_floats", "4098"),
    ],
    "rounded_directory": [
        "2-ambiguous",
        (put_file, "copied_decimals/k=10.300000000000004/a.parquet", {"id": [4]}),
        (check_command, "refresh copied_decimals", "k=10.300000000000004"),
        (check_command, "refresh decimals --type k=DECIMAL(20,17)"),
        (check_rows, "SELECT max(k) FROM decimals", "0.30000000000000004"),
    ],
    "copied_uuids_that_become_blobs": [
        "2-uuids",
        (check_command, "refresh"),
        (put_file, "orders/2.parquet", {"id": [2], "u": [bytes(16)]}),
        (check_command, "refresh"),
        (check_rows, "SELECT octet_length(u) FROM orders", "16 16 16"),
    ],
    "partition_directory_in_the_catalog_url": [
        "2/region=eu",
        (check_rows, "CREATE VIEW unrelated AS SELECT 1"),
        (check_refusal, "SELECT count(*) FROM regions WHERE region = 'us'", "coldq table refresh"),
        (check_command, "refresh"),
        (check_rows, "FROM regions", "1,us 2,ap"),
    ],
    "hidden_copy": [
        "2/hidden",
        (check_rows, "INSERT INTO directory VALUES (2); FROM chosen", "1"),
        (check_refusal, "SELECT count(*) FROM directory", "orders/_copy/0.parquet"),
        (check_refusal, "SELECT count(*) FROM pattern", "orders/_copy/0.parquet"),
        (delete_files, "orders/_copy", "0"),
        (check_command, "refresh directory pattern"),
        (check_rows, "FROM directory UNION ALL FROM pattern ORDER BY id", "1 1 2"),
    ],
    "iceberg_data_and_copy_under_a_symbol": [
        "2-copies",
        (check_refusal, "FROM iceberg", "named like a data file of an Iceberg table"),
        (check_refusal, "FROM symbols", "symbols/_X/0.parquet"),
        (check_rows, "FROM chosen", "1"),
    ],
    "hidden_name_beside_inserted_rows": [
        "2-symbols",
        (check_refusal, "SELECT count(*) FROM large", HIDDEN),
        (check_refusal, "FROM inserted", HIDDEN),
        (check_command, "add inserted URL/inserted/[.A-Z]*.parquet"),
        (check_rows, "FROM inserted ORDER BY id", "1 2 77"),
    ],
    "copied_hidden_symbols": [
        "2-hidden",
        (check_rows, "SELECT id FROM holidays ORDER BY id", "1 2"),
        (archive_file, "saved/.SPX/0.parquet"),
        (check_command, "refresh saved", HIDDEN),
        (check_command, "add holidays URL/holidays/[.A-Z]*/*.parquet"),
        (check_rows, "SELECT id FROM holidays WHERE filename LIKE '%/catalog/data/%' ORDER BY id", "1 2"),
    ],
    "hidden_copy_of_an_archived_original_without_an_index": [
        "2-approximate",
        (archive_file, "expired/AAPL/0.parquet"),
        (archive_file, "saved/AAPL/0.parquet"),
        (copy_file, "expired/AAPL/0.parquet", "expired/_SAVED/0.parquet"),
        (check_command, "refresh expired", HIDDEN),
        (check_command, "refresh saved", HIDDEN),
    ],
    "delta_files_without_their_log": [
        "1-lake",
        (check_refusal, "SELECT count(*) FROM whole", "only the table's log"),
        (check_refusal, "FROM part", "only the table's log"),
        (check_command, "refresh part", "use the URL of that directory alone"),
    ],
    "delta_commit_with_an_unsupported_feature": [
        "2-history",
        (put_file, f"delta/_delta_log/{1:020}.json", FUTURE_COMMIT),
        (check_command, "refresh delta", "future"),
        (put_file, "delta/metadata/v1.metadata.json", b"{}"),
        (check_rows, "FROM delta", "1"),
        (delete_objects, f"delta/_delta_log/{0:020}.json"),
        (check_rows, "FROM delta", "1"),
    ],
    "delta_version_without_its_first_commit": [
        "2-unrepaired",
        (check_refusal, "FROM pinned", "part-00000-8db78fcc"),
        (delete_objects, "pinned/_delta_log/"),
        (check_refusal, "FROM pinned", "part-00000-8db78fcc"),
        (check_command, "accept-values pinned"),
        (check_rows, "FROM pinned", "2"),
    ],
    "delta_table_that_was_migrated": [
        "2-misindexed",
        (check_refusal, "SELECT count(*) FROM migrated", "also has a log of Iceberg"),
        (check_rows, "FROM pinned ORDER BY ALL", "1 2"),
    ],
    "iceberg_name_mappings_and_nested_partition": [
        "2-misindexed",
        (check_refusal, "FROM mapped", "coldq table refresh"),
        (check_refusal, "SELECT venue.country FROM nested", "coldq table refresh"),
        (add_iceberg_tables, "mapped nested renamed"),
        (check_rows, "FROM mapped ORDER BY id", "10 20"),
        (check_rows, "SELECT venue.country FROM nested", "FR"),
        (check_rows, "SELECT code FROM renamed", "3"),
    ],
    "iceberg_name_mapping_without_a_log": ["2-name-mapping", (check_refusal, "FROM t", "name mapping")],
    "expired_iceberg_snapshot": [
        "2-unaffected",
        (delete_objects, "pinned/metadata/"),
        (check_rows, "FROM pinned", "1"),
    ],
    "fastparquet_categoricals": [
        "2-misindexed",
        (check_rows, "SELECT count(*) FROM days WHERE day = '2026-01-01'", "1"),
        (check_rows, "SELECT count(*) FROM lots WHERE lot = 11", "1"),
        (check_rows, "INSERT INTO lots VALUES (11); SELECT count(*) FROM lots WHERE lot = 11", "2"),
        (check_command, "refresh lots"),
        (check_rows, "SELECT count(*) FROM lots WHERE lot = 11", "2"),
    ],
    "archived_fastparquet_file": [
        "2-history",
        (check_refusal, "SELECT sum(lot) FROM archived WHERE lot = 11", "quotes/1.parquet"),
        (archive_file, "quotes/1.parquet"),
        (check_command, "refresh quotes"),
        (check_rows, "SELECT sum(lot) FROM quotes WHERE day = 2 AND lot = 11", "11"),
        (check_refusal, "SELECT sum(lot) FROM quotes WHERE lot = 11", "quotes/1.parquet"),
    ],
    "misconverted_bounds": [
        "2-types",
        *[
            (check_refusal, "SELECT count(*) FROM fills WHERE price > 100", "more decimal digits"),
            (check_rows, "SELECT count(*) FROM fills WHERE valid_to = 'infinity'", "1"),
            (check_rows, "SELECT id FROM evenings WHERE day = '2026-01-05'", "1"),
            (check_command, "refresh fills evenings"),
        ]
        * 2,
    ],
    "nested_types": [
        "2-types",
        (check_rows, "SELECT q.b, q.B_1 FROM quotes AS t(q)", "101,5 102,"),
        (check_rows, f"INSERT INTO orders FROM orders; SELECT count(*) FROM orders WHERE items[1] = '{FIRST}'", "2"),
        (check_refusal, "FROM periods", "needs the type TIMESTAMP;"),
        (check_command, "optimize orders --sort-by u"),
        (check_command, "optimize appended --sort-by u"),
        (check_command, "refresh periods orders appended"),
        (check_rows, "SELECT period.end::DATE FROM periods", "9999-12-31"),
        (check_rows, f"SELECT count(*) FROM orders WHERE items[1] = '{FIRST}'", "2"),
        (check_rows, f"SELECT count(*) FROM appended WHERE u IN ('{FIRST}', '{SECOND}')", "2"),
    ],
    "unsampled_nested_leaves": [
        "2-approximate",
        (check_command, "optimize nested_times --sort-by id"),
        (check_command, "optimize nested_decimals --sort-by id"),
        *[(check_command, "refresh nested_times nested_decimals")] * 2,
        (check_rows, "SELECT epoch_ns(v[1]) FROM nested_times", "1704164645123456789"),
        (check_rows, "SELECT v[1] FROM nested_decimals", str(10**38 - 1)),
    ],
}


@pytest.mark.parametrize("name", SCENARIOS)
@pytest.mark.parametrize("is_backup", [False, True], ids=["original", "backup"])
def test_scenario(load_catalog, name, is_backup):
    suffix, *steps = SCENARIOS[name]
    catalog = load_catalog(f"version-{suffix}")
    # The refresh of a backup asks about this scenario's overwritten sources.
    catalog.is_backup = is_backup and name != "column_that_no_file_has_any_more"
    for run_step, *arguments in steps:
        run_step(catalog, *arguments)
