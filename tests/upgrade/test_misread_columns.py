"""A column that format 2 may have misread is refused, until a refresh reads its originals or the user accepts it.

Each case has a catalog of `tests/data/README.md` without `version-2`, a table, expressions, and rows after the ID.
"""

from dataclasses import replace
from uuid import UUID

import pyarrow as pa
import pytest

from tests.support.command_errors import get_error
from tests.support.substituted_types import FIRST, SECOND

REREAD_CASES = [
    ("", "rounded", "price", "1,16777217.25"),
    ("", "nulled", "day", "1,1 2,2 3,3"),
    ("-ambiguous", "mixed", "octet_length(v)", "1,2 2,16"),
    ("-ambiguous", "stored", "day", "1, 2,7 3,1"),
    ("-ambiguous", "stored_inserted", "day", "1, 1, 2,7 3,1"),
    ("-ambiguous", "recopied_floats", "v", "1,0.1"),
    ("-approximate", "times", "epoch_ns(v)", "1,1704164645123456789"),
    ("-approximate", "exact_floats", "v", "1,0.5"),
    ("-daily", "rounded", "if(id = 1, k, NULL)", "1,0.1 2, 3, 4, 5,"),
    ("-misread", "int96", "v.ts::DATE", "1,9999-12-31"),
    ("-misread", "fields", "v.B_1", "1,2 2,"),
    ("-nested-uuids", "t", "parent.u", f"10,{UUID(int=10)} 11,{UUID(int=11)}"),
    ("-stale", "lone", "day", "1,1 2, 3,3"),
    ("-stale", "texts", "v.x", f"0,{UUID(int=10)} 1,ORD-202601150001 2,Zürich 3,O'Neil"),
]
# Each copy has inserted rows. The rows are those that format 2 stored, of which many are wrong.
ACCEPTED_CASES = [
    ("-ambiguous", "printable", "hex(v.x)", "1,6F4D6A7E2D3445C7A45D32D99D56682A 2,"),
    ("-ambiguous", "uuid_like_text", "octet_length(v.x)", "1,16 2,16 3,"),
    ("-ambiguous", "mixed_inserted", "octet_length(v)", "1,2 2,36 3,3"),
    ("-ambiguous", "misread", "day", "1,1 2, 3,3 3,"),
    ("-ambiguous", "integers", "v", f"1,2 1,{2**53}"),
    ("-ambiguous", "times", "hour(v)", "1,0 1,0 2,0"),
    ("-ambiguous", "widened", "v", "1,1.5 2, 3,9.0 3,"),
    ("-ambiguous", "daily_floats", "v::FLOAT, day", "1,0.1,1 1,2.0,"),
    ("-approximate", "tied_uuids", "octet_length(v)", "1,36 1, 2,16"),
    ("-approximate", "tied_floats", "v::FLOAT", "1,0.1 1,2.0"),
    ("-approximate", "partly_rounded", "v::FLOAT", "1,0.1 1,0.1 1,0.2"),
    ("-approximate", "daily_floats", "v::FLOAT, day", "1,0.1,2 1,0.1,"),
    ("-history", "inserted", "octet_length(parent.u)", "10,16 11,16 12,36"),
    ("-history", "nested", "octet_length(parent.u)", "10,16 11,16 12,36"),
    ("-inserted", "fields", "v.B_1", "1,2 2,3 2,3 7,2 ,2 ,"),
    ("-inserted", "tied", "v.b", "1,1 2,1 2,3 2,3 ,1"),
    ("-inserted", "int96", "v.ts::DATE", "1,2020-01-02 2,2020-01-02"),
    ("-misread", "extended", "year(v.ts) = 1816", "1,true 2,"),
    ("-stale", "inserted", "day", "1,1 2, 3, 9,9"),
    ("-stale", "tied", "day", "1,1 2, 3,9 3,"),
    ("-stale", "daily", "day", "0, 1,1 2, 3, 5,5 9,9"),
    ("-stale", "rounded", "x::FLOAT", "1,0.1 2,2.0"),
    ("-stale", "rounded_tied", "x::FLOAT", "1,0.1 1,2.0"),
    ("-stale", "inserted_texts", "octet_length(v.x)", "0,16 1,16 3,6"),
    ("-tied", "wide", "year(v.ts)", "1,1816 1,2020"),
    ("-tied", "times", "year(v[1])", "1,1816" + " 1,2020" * 7 + " 2,1816"),
    ("-tied-refreshed", "times", "year(v[1])", "1,1816" + " 1,2020" * 7 + " 2,1816"),
    ("-tied", "fields", "v[1].B_1", "1,2 1,3 1,3 1,4 1,5"),
    ("-tied", "copied_uuids", "year(v[1])", "1,1816 1, 2, 3,"),
    ("-tied", "uuids", "octet_length(parent.u), right(u::VARCHAR, 4)", "1,16,000a 2,3,none 3,,000b"),
    ("-wide", "t", "v IS NULL, c1099", "1,false,1099 2,true,"),
]
# These are never refused.
EXACT_CASES = [
    ("-ambiguous", "correct", "day", "1,1 1, 3,3 3,"),
    ("-ambiguous", "decimals", "k", "1,0.20 2,0.30"),
    ("-ambiguous", "copied_decimals", "k", "1,0.20 2,0.30 3,"),
    ("-approximate", "nulls", "v, y", "1,1, 2,2,2"),
    ("-history", "blobs", "typeof(parent.u), octet_length(parent.u)", "10,BLOB,16"),
    ("-misread", "nanoseconds", "v.ts IS NULL", "1,false"),
    ("-stale", "correct", "day, filename LIKE '%/catalog/data/%'", "1,1,true 2,2,true"),
    ("-uuids", "orders", f"u = '{FIRST}'", "0,true 1,false"),
]


def parametrize_cases(cases):
    ids = [f"{table}{suffix}" for suffix, table, *_ in cases]
    return pytest.mark.parametrize(("suffix", "table", "expressions", "expected"), cases, ids=ids)


def check_rows_through_upkeep(catalog, table, sql, expected):
    assert catalog.run_sql(sql) == expected.split()
    catalog.run_table_command("optimize", table, "--sort-by", "id")
    catalog.run_table_command("refresh", table)
    assert catalog.run_sql(sql) == expected.split()


@parametrize_cases(REREAD_CASES)
def test_refresh_reads_the_originals_again(load_catalog, suffix, table, expressions, expected):
    catalog, sql = load_catalog(f"version-2{suffix}"), f"SELECT id, {expressions} FROM {table} ORDER BY ALL"
    assert "coldq table refresh" in get_error(catalog.cloud, "query", sql)
    assert catalog.run_sql(f"SELECT count(id) > 0 FROM {table}") == ["true"]
    catalog.run_table_command("refresh", table)
    check_rows_through_upkeep(catalog, table, sql, expected)


@parametrize_cases(ACCEPTED_CASES)
def test_values_without_originals_are_refused_until_accepted(load_catalog, suffix, table, expressions, expected):
    catalog, sql = load_catalog(f"version-2{suffix}"), f"SELECT id, {expressions} FROM {table} ORDER BY ALL"
    assert "an earlier release" in get_error(catalog.cloud, "query", sql)
    catalog.run_table_command("refresh", table)
    assert f"coldq table accept-values {table}" in get_error(catalog.cloud, "query", sql)
    assert catalog.run_sql(f"SELECT min(id) FROM {table}") == expected.split(",")[:1]
    catalog.run_table_command("accept-values", table)
    check_rows_through_upkeep(catalog, table, sql, expected)


@parametrize_cases(EXACT_CASES)
def test_exact_values_are_read_without_a_refresh(load_catalog, suffix, table, expressions, expected):
    sql = f"SELECT id, {expressions} FROM {table} ORDER BY ALL"
    check_rows_through_upkeep(load_catalog(f"version-2{suffix}"), table, sql, expected)


@pytest.mark.parametrize("change", ["deleted", "archived", "promoted"])
def test_column_is_refused_once_its_original_cannot_return(load_catalog, change):
    catalog = load_catalog("version-2-nested-uuids")
    if change == "deleted":
        catalog.delete_file("t/a.parquet")
    elif change == "archived":
        catalog.archived_paths.add("t/a.parquet")
    else:
        catalog.run_table_command("promote", "t", "--all")
    catalog.run_table_command("refresh", "t")
    assert "accept-values" in get_error(catalog.cloud, "query", "SELECT id FROM t WHERE parent.u IS NULL")
    assert catalog.run_sql("SELECT id FROM t") == ["10", "11"]


def test_no_write_makes_a_refused_column_readable(load_catalog):
    catalog, sql = load_catalog("version-2-misread"), "SELECT year(v.ts) FROM int96 WHERE id = 1"
    optimize_arguments = ["table", "optimize", "int96", "--partition-by", "id", "--sort-by", "id"]
    for _ in range(2):
        for arguments in (["query", sql], ["query", f"CREATE TABLE saved AS {sql}"], optimize_arguments):
            assert "coldq table refresh" in get_error(catalog.cloud, *arguments)
        catalog.run_sql("INSERT INTO int96 (id) VALUES (2)")
    catalog.run_table_command("refresh", "int96", "--type", "v=STRUCT(ts TIMESTAMP)")
    assert catalog.run_sql(sql) == ["9999"]


def test_pinned_version_gives_its_stored_values_only_on_request(load_catalog):
    catalog, arguments = load_catalog("version-2-misread"), ["SELECT year(v.ts) FROM int96", "--dataset-version", 7]
    catalog.run_table_command("refresh", "int96")
    assert "COLDQ_ACCEPT_VALUES=int96" in get_error(catalog.cloud, "query", *arguments)
    catalog.cloud = replace(catalog.cloud, variables={**catalog.cloud.variables, "COLDQ_ACCEPT_VALUES": "other,int96"})
    assert catalog.run_sql(*arguments) == ["1816"]


@pytest.mark.parametrize(("table", "column"), [("runs", "run"), ("inserted_blobs", "u")])
def test_column_is_refused_if_a_refresh_makes_its_stored_values_wrong(load_catalog, table, column):
    catalog = load_catalog("version-2-stale")
    catalog.run_table_command("refresh", table)
    assert "accept-values" in get_error(catalog.cloud, "query", f"SELECT {column} FROM {table}")


@pytest.mark.parametrize(("table", "texts"), [("sorted", [FIRST]), ("extended", [FIRST, SECOND])])
def test_copied_uuids_and_zoned_times_have_their_types_also_without_the_original(load_catalog, table, texts):
    """`code` is the text `FIRST`. The copy of `extended` also has an inserted row, with `SECOND` as uppercase text."""
    catalog = load_catalog("version-2-optimized-types")
    catalog.delete_file(f"{table}/0.parquet")
    for arguments in (
        ["table", "list"],
        ["query", f"INSERT INTO {table} FROM {table}"],
        ["table", "optimize", table, "--sort-by", "code"],
        ["table", "refresh", table],
    ):
        catalog.cloud.run_command(*arguments)
        sql = f"SELECT DISTINCT u FROM {table} WHERE u IN ('{FIRST}', '{SECOND.lower()}') ORDER BY u"
        assert catalog.run_sql(sql) == [text.lower() for text in texts]
        assert catalog.run_sql(f"SELECT code FROM {table} WHERE code = '{FIRST.lower()}'") == []
        assert "TIME WITH TIME ZONE" in get_error(catalog.cloud, "query", f"SELECT t::VARCHAR FROM {table}")


def test_struct_with_a_uuid_gains_a_field_after_its_second_copy_has_lost_an_original(load_catalog):
    catalog = load_catalog("version-2-ambiguous")
    catalog.run_table_command("refresh", "structs")
    catalog.run_table_command("optimize", "structs", "--partition-by", "day", "--sort-by", "id,day")
    catalog.delete_file("structs/day=1/a.parquet")
    catalog.run_table_command("promote", "structs")
    fields = [pa.array([bytes(16)], pa.binary(16)).cast(pa.uuid()), pa.array([1])]
    catalog.put_file("structs/day=3/a.parquet", {"id": [3], "v": pa.StructArray.from_arrays(fields, ["x", "z"])})
    catalog.run_table_command("refresh", "structs")
    assert catalog.run_sql("SELECT id, length(v.x::VARCHAR), v.z FROM structs ORDER BY id") == [
        "1,36,",
        "2,36,",
        "3,36,1",
    ]


def test_later_declaration_does_not_refuse_a_pinned_version(load_catalog):
    """The table was added, optimized, given a wider type, and optimized again."""
    cloud, are_refused = load_catalog("version-2-ambiguous").cloud, []
    version_count = int(cloud.run_command("table", "versions").stdout.split()[0])
    for number in range(1, version_count + 1):
        sql = "EXPLAIN SELECT v FROM recopied_floats"
        stderr = cloud.run_command("query", sql, "--dataset-version", number, check=False).stderr
        if "does not exist" not in stderr:
            are_refused.append("an earlier release" in stderr)
    assert are_refused[:3] == [False, False, True]


def test_restore_of_a_removed_table_keeps_its_refusal(load_catalog):
    catalog, sql = load_catalog("version-2-removed"), "SELECT price FROM rounded"
    catalog.run_table_command("restore", "rounded", "--dataset-version", "5")
    assert "coldq table refresh" in get_error(catalog.cloud, "query", sql)
    catalog.run_table_command("refresh", "rounded")
    assert catalog.run_sql(sql) == ["16777217.25"]


def test_sorted_copy_of_a_hidden_file_is_refused_until_accepted(load_catalog):
    catalog, sql = load_catalog("version-2-removed"), "SELECT count(*) FROM doubled"
    assert "_copy/0.parquet" in get_error(catalog.cloud, "query", sql)
    catalog.delete_file("doubled/_copy/0.parquet")
    catalog.run_table_command("refresh", "doubled")
    assert "accept-values doubled" in get_error(catalog.cloud, "query", sql)
    catalog.run_table_command("accept-values", "doubled")
    assert catalog.run_sql(sql) == ["4"]


@pytest.mark.parametrize(
    ("name", "table", "column", "expected"),
    [
        ("version-1-mistyped", "floats", "k", ["16777217.0", "0.5"]),
        ("version-1-mistyped", "doubles", "coalesce(k, 0)", ["0", str(2**53 + 1)]),
        ("version-2-mistyped", "letters", '"δ"', ["2"]),
        ("version-2-mistyped", "times", "hour(k::TIMESTAMP)", ["0", "10"]),
    ],
)
def test_changed_values_are_refused_until_a_refresh(load_catalog, name, table, column, expected):
    catalog, sql = load_catalog(name), f"SELECT {column} FROM {table} ORDER BY id"
    assert "coldq table refresh" in get_error(catalog.cloud, "query", sql)
    if name == "version-1-mistyped":
        assert catalog.run_sql("SELECT k FROM small ORDER BY id") == ["7.0", "0.5"]
    catalog.run_table_command("refresh", table)
    assert catalog.run_sql(sql) == expected


def test_deletion_from_a_copy_of_format_2_asks_for_a_refresh(load_catalog):
    catalog, sql = load_catalog("version-3-approximate"), "DELETE FROM t WHERE id = 2"
    assert "coldq table refresh" in get_error(catalog.cloud, "query", sql)
    catalog.run_table_command("refresh", "t")
    assert catalog.run_sql(f"{sql}; FROM t ORDER BY id") == ["1", "3"]
