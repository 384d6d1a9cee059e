"""No name, order or unknown range lets an expiry or a load date decide alone which files are related."""

from datetime import date, datetime

import pytest

from harness.proxied_command import run_proxied_command
from harness.proxy import create_s3_error, forward_request
from tests.support.optimized_tables import Table
from tests.support.parquet_files import encode_file
from tests.tables.test_corrections import DAY, name_files, put_rows, read_ids

EPOCH_TIME, DAY_SECONDS = 1_767_605_400, 86_400
TIMES = [datetime(2026, 1, 5, 9, minute) for minute in range(2)]
DAY_DIRECTORIES = ["tradedate=2026010{}", "asof=2026010{}", "yyyy=2026/mm=01/dd=0{}"]


@pytest.fixture
def table(cloud):
    return Table(cloud)


def put_delivery(table, name, load_day, load_column="load_date", has_int96=False, **columns):
    columns |= {"id": [1, 2], load_column: [date(2026, 1, load_day)] * 2}
    body = encode_file(columns, use_deprecated_int96_timestamps=has_int96)
    table.client.put_object(Bucket=table.cloud.bucket, Key=f"{table.prefix}/{name}", Body=body)


def put_contracts(table, names, **columns):
    for name, month in zip(names, (3, 6), strict=True):
        table.put_file(name, **{"id": [month], "underlying": [name], "expiry": [datetime(2026, month, 20)]} | columns)


def correct_contract(table, names, **columns):
    """Returns the error that asks about the unchanged contract."""
    table.run_sql("DELETE FROM t")
    table.put_file(names[0], id=[1], underlying=[names[0]], expiry=[datetime(2026, 3, 20)], **columns)
    return table.assert_refresh_fails(f"{names[1]}` may belong", "t", *name_files(table, "--accept", names[0]))


@pytest.mark.parametrize("directory", DAY_DIRECTORIES)
def test_directory_with_any_name_relates_its_contracts(table, directory):
    names = [f"{directory.format(5)}/exchange={exchange}/a" for exchange in "XY"]
    put_contracts(table, names)
    table.add_files()
    assert "--day-column" in correct_contract(table, names)


@pytest.mark.parametrize("directory", DAY_DIRECTORIES)
def test_load_date_does_not_hide_a_redelivery_in_a_directory_with_any_name(table, directory):
    put_delivery(table, f"{directory.format(5)}/a", 6)
    table.add_files()
    table.run_sql("DELETE FROM t WHERE id = 1")
    put_delivery(table, f"{directory.format(6)}/a", 7)
    table.refresh_files()
    put_delivery(table, f"{directory.format(5)}/again", 8)
    table.assert_refresh_fails("again` may repeat rows")


@pytest.mark.parametrize(
    ("directory", "columns"),
    [("tradedate=20260105", {}), ("d", {"ts": TIMES, "load_column": "ds"}), ("d", {"ts": [0, EPOCH_TIME]})],
    ids=["directory", "ds", "zero"],
)
def test_restore_finds_a_reissue_with_another_load_date(table, directory, columns):
    put_delivery(table, f"{directory}/a.parquet", 6, **columns)
    table.add_files()
    table.optimize_files("--sort-by", "id")
    table.delete_file(f"{directory}/a.parquet")
    put_delivery(table, f"{directory}/again.parquet", 7, **columns)
    number = int(table.promote_parts().stdout)
    table.cloud.run_command("table", "restore", "t", "--dataset-version", number - 1)
    table.refresh_files("--missing-files", "drop")
    assert read_ids(table) == [1, 2]


@pytest.mark.parametrize("options", [[], ["--day-column", "ts"]])
@pytest.mark.parametrize(
    "columns",
    [{"ts": TIMES, "load_column": "ds"}, {"ts": TIMES, "has_int96": True}, {"ts": [0, EPOCH_TIME]}],
    ids=["ds", "int96", "zero"],
)
def test_load_date_does_not_hide_equal_event_times(table, options, columns):
    put_delivery(table, "a", 6, **columns)
    table.add_files(*options)
    table.run_sql("DELETE FROM t WHERE id = 1")
    put_delivery(table, "again", 7, **columns)
    table.assert_refresh_fails("again` may repeat rows")


@pytest.mark.parametrize("deleted_count", [1, 2])
def test_day_column_counts_for_files_that_were_remembered_without_its_range(table, deleted_count):
    put_delivery(table, "a", 6, seconds=[EPOCH_TIME] * 2)
    table.add_files()
    table.run_sql(f"DELETE FROM t WHERE id <= {deleted_count}")
    if deleted_count == 2:
        put_delivery(table, "next", 7, seconds=[EPOCH_TIME + DAY_SECONDS] * 2)
        table.refresh_files()
    table.optimize_files("--sort-by", "seconds")
    table.refresh_files("--day-column", "seconds")
    put_delivery(table, "again", 8, seconds=[EPOCH_TIME] * 2)
    table.assert_refresh_fails("again` may repeat rows")


def test_range_that_was_not_remembered_is_read_from_the_promoted_files(table):
    put_delivery(table, "a", 6, seconds=[EPOCH_TIME] * 2)
    table.add_files()
    table.optimize_files("--partition-by", "load_date", "--sort-by", "id")
    table.promote_parts("--all")
    table.optimize_files("--partition-by", "load_date", "--sort-by", "seconds")
    put_delivery(table, "next", 6, seconds=[EPOCH_TIME + DAY_SECONDS] * 2)
    table.refresh_files("--day-column", "seconds")
    assert read_ids(table) == [1, 1, 2, 2]


@pytest.mark.parametrize(("is_promoted", "deleted_count"), [(False, 1), (False, 2), (True, 1)])
def test_range_that_was_not_remembered_is_found_after_a_deletion(table, is_promoted, deleted_count):
    """The previous release likewise remembered no range of a `BIGINT` `ts`."""
    put_delivery(table, "a", 6, seconds=[EPOCH_TIME] * 2)
    table.put_file("other", id=[7], seconds=[EPOCH_TIME - DAY_SECONDS], load_date=[date(2026, 1, 5)])
    table.add_files()
    for sort_column in ("id", "seconds") if is_promoted else ():
        table.optimize_files("--partition-by", "load_date", "--sort-by", sort_column)
        table.promote_parts("--all")
        table.delete_file("a")
    table.run_sql(f"DELETE FROM t WHERE id <= {deleted_count}")
    if not is_promoted:
        table.optimize_files("--partition-by", "load_date", "--sort-by", "seconds")
    put_delivery(table, "next", 6, seconds=[EPOCH_TIME + DAY_SECONDS] * 2)
    table.refresh_files("--day-column", "seconds")
    put_delivery(table, "again", 8, seconds=[EPOCH_TIME] * 2)
    table.assert_refresh_fails("again` may repeat rows")


def test_retired_file_in_an_archive_tier_does_not_fail_a_refresh(table):
    for day in (5, 6):
        table.put_file(f"asof=2026010{day}/a.parquet", id=[day], seconds=[EPOCH_TIME + day * DAY_SECONDS])
    table.add_files()
    table.run_sql("DELETE FROM t WHERE id = 5")
    table.optimize_files("--sort-by", "seconds")
    table.put_file("asof=20260107/a.parquet", id=[7], seconds=[EPOCH_TIME + 7 * DAY_SECONDS])
    refused_requests = []

    def refuse_retired_file(request, _):
        if not request.path.endswith("20260105/a.parquet"):
            return forward_request(request)
        refused_requests.append(request)
        return create_s3_error(403, "InvalidObjectState")

    process = run_proxied_command(table.cloud, refuse_retired_file, "table", "refresh")
    assert refused_requests and process.returncode == 0, process.stderr
    assert read_ids(table) == [6, 7]


def test_order_that_ends_in_an_expiry_does_not_make_it_the_day(table):
    put_contracts(table, "ab", ts=TIMES[:1])
    table.add_files()
    table.optimize_files("--partition-by", "underlying", "--sort-by", "id,expiry")
    assert "--day-column" in correct_contract(table, "ab", ts=TIMES[:1])


@pytest.mark.parametrize("day", [20260105, "2026-01-05"])
def test_stored_integer_or_text_may_be_the_day(table, day):
    put_contracts(table, "ab", date=[day])
    table.add_files()
    assert "`date`" in correct_contract(table, "ab", date=[day])


def test_day_column_counts_after_the_order_omits_it(table):
    put_contracts(table, "ab", session=[5])
    table.add_files()
    table.optimize_files("--partition-by", "underlying", "--sort-by", "session,id")
    table.refresh_files("--day-column", "session")
    table.optimize_files("--partition-by", "underlying", "--sort-by", "id")
    correct_contract(table, "ab", session=[5])
    put_contracts(table, "cd", session=[6])
    table.refresh_files("--day-column", "session", *name_files(table, "--accept", "a", "b"))
    assert read_ids(table) == [1, 3, 6, 6]


@pytest.mark.parametrize("old_columns", [{}, {"cancelled_at": None}], ids=["absent", "null"])
def test_column_without_old_values_needs_no_decision_about_the_next_day(table, old_columns):
    put_rows(table, "05", [1], **old_columns)
    put_rows(table, "04", [2], day=4, cancelled_at=datetime(2026, 1, 4))
    table.add_files()
    table.run_sql("DELETE FROM t")
    put_rows(table, "06", [3], day=6, cancelled_at=datetime(2026, 1, 6))
    table.refresh_files()
    assert read_ids(table) == [3]


@pytest.mark.parametrize("time_column", ["ts_event", "load_time"])
def test_next_day_in_epoch_times_needs_at_most_the_day_column(table, time_column):
    table.put_file("05", id=[1, 2], **{time_column: [EPOCH_TIME] * 2})
    table.add_files()
    table.run_sql("DELETE FROM t WHERE id = 1")
    table.put_file("06", id=[3], **{time_column: [EPOCH_TIME + DAY_SECONDS]})
    if time_column == "load_time":
        table.assert_refresh_fails("until `--day-column COLUMN`")
    table.refresh_files(*(["--day-column", time_column] if time_column == "load_time" else []))
    assert read_ids(table) == [2, 3]


def test_day_of_an_unknown_month_names_the_day_column(table):
    names = [f"ym=20260{month}/day=5/a" for month in (1, 2)]
    for month, name in enumerate(names, 1):
        table.put_file(name, id=[month], ts=[datetime(2026, month, 5)])
    table.add_files()
    table.run_sql("DELETE FROM t")
    table.put_file(names[0], id=[3], ts=[datetime(2026, 1, 5)])
    accept = name_files(table, "--accept", names[0])
    table.assert_refresh_fails("until `--day-column COLUMN`", "t", *accept)
    table.refresh_files(*accept, "--day-column", "ts")
    assert read_ids(table) == [3]


@pytest.mark.parametrize(("hour", "load_day", "return_code"), [(14, 6, 0), (9, 7, 1)])
def test_promotion_judges_consecutive_files_by_their_event_times(table, hour, load_day, return_code):
    put_delivery(table, f"{DAY}/0", 6, symbol=["A", "A"], ts=TIMES)
    put_delivery(table, f"{DAY}/1", load_day, symbol=["A", "B"], ts=[time.replace(hour=hour) for time in TIMES])
    table.add_files()
    table.optimize_files("--partition-by", "date", "--sort-by", "symbol")
    assert table.promote_parts("--all", check=False).returncode == return_code


@pytest.mark.parametrize("options", [[], ["--day-column", "ts"]])
def test_redelivery_in_numbered_shards_is_refused_after_the_next_day(table, options):
    directory = "year=2026/month=1/shard=3"
    table.put_file(f"{directory}/a", id=[1, 2], ts=TIMES)
    table.add_files(*options)
    table.run_sql("DELETE FROM t")
    table.put_file(f"{directory}/b", id=[3], ts=[datetime(2026, 1, 6, 9)])
    decisions = [*name_files(table, "--accept", f"{directory}/b"), *name_files(table, "--retire", f"{directory}/a")]
    table.refresh_files(*([] if options else decisions))
    table.put_file(f"{directory}/c", id=[1, 2, 4], ts=[*TIMES, TIMES[1]])
    table.assert_refresh_fails("may repeat", "t")
    assert read_ids(table) == [3]


@pytest.mark.parametrize(
    "directory",
    [
        "year=2026/month=1/dom=5",
        "year=2026/mm=1/monthday=5",
        "jahr=26/monat=1/tag=5",
        "year=2026/month=01/session=05",
        "year=2026/julian=005/hour=09",
        "year=2026/week=02/wd=1",
    ],
)
def test_directories_with_an_unusual_name_of_the_day_still_spell_a_date(table, directory):
    put_delivery(table, f"{directory}/a", 6)
    table.add_files()
    table.run_sql("DELETE FROM t")
    put_delivery(table, f"{directory}/b", 7)
    table.assert_refresh_fails("may repeat", "t")


@pytest.mark.parametrize(
    "directory",
    ["ds=2026-01-0{}", "load=2026010{}", "year=2026/month={0}/day={0}/hour={0}", "yyyy=2026/mm=0{0}/dd=0{0}"],
)
def test_directory_of_a_load_date_does_not_hide_a_redelivery_of_the_day_column(table, directory):
    table.put_file(f"{directory.format(6)}/venue=1/a.parquet", id=[1, 2], ts=TIMES)
    table.add_files("--day-column", "ts")
    table.run_sql("DELETE FROM t WHERE id = 1")
    table.put_file(f"{directory.format(7)}/venue=1/a.parquet", id=[3, 4], ts=[datetime(2026, 1, 6, 9), None])
    table.put_file(f"{directory.format(7)}/venue=2/a.parquet", id=[5], ts=TIMES[:1])
    table.refresh_files()
    table.put_file(f"{directory.format(8)}/venue=1/a.parquet", id=[1, 2, 7], ts=[*TIMES, TIMES[1]])
    table.assert_refresh_fails("may repeat", "t")
    assert sorted(read_ids(table)) == [2, 3, 4, 5]


def test_load_date_in_the_order_does_not_hide_a_redelivery_of_the_day_column(table):
    put_delivery(table, "a", 6, ts=TIMES)
    table.add_files("--day-column", "ts")
    table.optimize_files("--sort-by", "load_date,ts")
    table.promote_parts("--all")
    put_delivery(table, "b", 7, ts=TIMES)
    table.assert_refresh_fails("may repeat", "t")


def test_load_date_below_the_day_directory_does_not_hide_a_redelivery(table):
    table.put_file("date=2026-01-05/load_date=2026-01-06/a", id=[1, 2])
    table.add_files("--day-column", "date")
    table.run_sql("DELETE FROM t WHERE id = 1")
    table.put_file("date=2026-01-06/load_date=2026-01-07/a", id=[3])
    table.refresh_files()
    table.put_file("date=2026-01-05/load_date=2026-01-07/a", id=[1, 2, 4])
    table.assert_refresh_fails("may repeat", "t")


def test_day_column_without_a_range_leaves_the_directories_to_separate_days(table):
    put_delivery(table, "date=2026-01-05/a", 6, has_int96=True, ts=TIMES)
    table.add_files("--day-column", "ts")
    table.run_sql("DELETE FROM t")
    put_delivery(table, "date=2026-01-06/a", 7, has_int96=True, ts=[datetime(2026, 1, 6)] * 2)
    table.refresh_files()
    assert read_ids(table) == [1, 2]


@pytest.mark.parametrize("directory", ["tradedate=2026010{}/venue=1", "yyyy=2026/mm=01/dd=0{}"])
def test_restore_says_that_an_ambiguous_day_column_may_relate_the_next_day(table, directory):
    table.put_file(f"{directory.format(5)}/a.parquet", id=[1, 2], ts=TIMES)
    table.add_files()
    table.optimize_files("--sort-by", "id,ts")
    number = int(table.promote_parts("--all").stdout)
    table.delete_file(f"{directory.format(5)}/a.parquet")
    table.put_file(f"{directory.format(6)}/a.parquet", id=[3], ts=[datetime(2026, 1, 6, 9)])
    message = table.cloud.run_command("table", "restore", "t", "--dataset-version", number - 1).stderr
    assert "Only if those files replace them" in message and "--day-column" in message
    table.promote_parts()
    table.refresh_files()
    assert sorted(read_ids(table)) == [1, 2, 3]


HOUR_DIRECTORIES = [
    "date=2026-01-05/hour={}",
    "date=2026-01-05/venue=1/hh={}",
    "year=2026/month=01/date=2026-01-05/venue=1/hh={}",
]


@pytest.mark.parametrize("directory", HOUR_DIRECTORIES)
@pytest.mark.parametrize("remedy", ["--day-column", "--sort-by"])
def test_refusal_of_the_next_hour_names_a_remedy(table, directory, remedy):
    def put_hour(name, hour, event_hour, ids):
        table.put_file(f"{directory.format(hour)}/{name}", id=ids, ts=[datetime(2026, 1, 5, event_hour)] * len(ids))

    put_hour("a.parquet", 10, 10, [1, 2])
    table.add_files("--day-column", "date")
    table.run_sql("DELETE FROM t WHERE id = 1")
    put_hour("a.parquet", 11, 11, [3, 4, 5])
    assert f"`{remedy}`" in table.assert_refresh_fails("may be the time of a delivery", "t")
    if remedy == "--sort-by":
        table.optimize_files("--partition-by", "date", "--sort-by", "id,ts")
    table.refresh_files(*["--day-column", "ts"] * (remedy == "--day-column"))
    put_hour("b.parquet", 12, 10, [1, 2, 6])
    table.assert_refresh_fails("may repeat", "t")
    assert sorted(read_ids(table)) == [2, 3, 4, 5]


@pytest.mark.parametrize("load_day", ["yr=2026/doy=6", "2026/01/06", "load=06-01-2026", "jahr=2026/monat=1/tag=6"])
def test_load_hour_beside_an_unrecognized_date_does_not_hide_a_redelivery(table, load_day):
    table.put_file(f"{load_day}/hour=10/trade_date=2026-01-05/a.parquet", id=[1, 2])
    table.add_files("--day-column", "trade_date")
    table.run_sql("DELETE FROM t WHERE id = 1")
    table.put_file(f"{load_day}/hour=11/trade_date=2026-01-05/b.parquet", id=[1, 2, 3])
    table.assert_refresh_fails("may repeat", "t")


@pytest.mark.parametrize(
    "directory",
    ["load_hour={}", "load_date=2026-01-06/hour={}", "yyyy=2026/mm=01/dd=06/hh={}", "year=2026/doy=6/hour={}"],
)
def test_load_hour_below_the_day_directory_does_not_hide_a_redelivery(table, directory):
    table.put_file(f"date=2026-01-05/{directory.format(10)}/a.parquet", id=[1, 2])
    table.add_files("--day-column", "date")
    table.run_sql("DELETE FROM t WHERE id = 1")
    table.put_file(f"date=2026-01-05/{directory.format(11)}/a.parquet", id=[1, 2, 3])
    table.assert_refresh_fails("may repeat", "t")


@pytest.mark.parametrize("sort_columns", ["id", "load_date,id"])
@pytest.mark.parametrize(("second_ids", "return_code"), [([1, 2], 1), ([3, 4], 0)])
def test_promotion_compares_the_deliveries_of_two_load_dates(table, sort_columns, second_ids, return_code):
    table.put_file("load_date=2026-01-06/a.parquet", id=[1, 2], ts=TIMES)
    table.put_file("load_date=2026-01-07/a.parquet", id=second_ids, ts=TIMES)
    table.add_files("--day-column", "ts")
    table.optimize_files("--partition-by", "ts", "--sort-by", sort_columns)
    assert table.promote_parts("--all", check=False).returncode == return_code
    table.promote_parts("--all", *name_files(table, "--accept", "load_date=2026-01-07/a.parquet"))


def test_promotion_refuses_an_unseen_file_if_the_table_has_only_inserted_rows(table):
    table.put_file("old.parquet", id=[1], date=[date(2026, 1, 4)])
    table.add_files()
    table.run_sql("INSERT INTO t VALUES (2, '2026-01-05')")
    table.delete_file("old.parquet")
    table.refresh_files()
    table.optimize_files("--partition-by", "date", "--sort-by", "id")
    table.put_file("new.parquet", id=[3], date=[date(2026, 1, 5)])
    process = table.promote_parts("--partition", "date=2026-01-05", check=False)
    assert process.returncode == 1 and "new.parquet" in process.stderr
