"""Known issues: a refresh or a promotion omits a decision that is needed, or requires one that is not."""

import pytest

from tests.support.optimized_tables import Table
from tests.tables.test_corrections import DAY, name_files, promote_all, put_rows


def mark_issue(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@mark_issue("only beside a date or timestamp column are epoch numbers compared as days")
def test_corrected_morning_of_a_table_without_timestamps_needs_a_decision_about_the_afternoon(cloud):
    table, midnight = Table(cloud), 1_767_571_200
    table.put_file("morning", ts=[midnight + 9 * 3600], id=[1])
    table.add_files()
    table.optimize_files("--sort-by", "ts")
    table.promote_parts("--all")
    table.put_file("afternoon", ts=[midnight + 14 * 3600], id=[2])
    table.refresh_files()
    table.run_sql("DELETE FROM t")
    table.put_file("morning", ts=[midnight + 9 * 3600], id=[3])
    assert table.add_files(*name_files(table, "--accept", "morning"), check=False).returncode == 1


@mark_issue("the symbols look like those of one delivery that was split at a row count")
def test_promotion_refuses_a_delivery_that_corrects_its_last_symbol(cloud):
    table = Table(cloud)
    table.put_file("day=1/v1", symbol=["GOOG", "GOOG"], id=[1, 2])
    table.put_file("day=1/v2", symbol=["GOOG", "GOOGL"], id=[1, 2])
    table.add_files()
    table.optimize_files("--partition-by", "day", "--sort-by", "symbol,id")
    assert table.promote_parts("--all", check=False).returncode == 1


@mark_issue("a large identifier in a sort column is taken for an epoch number")
def test_next_day_of_a_table_sorted_by_large_identifiers_needs_no_decision(cloud):
    table = Table(cloud)
    put_rows(table, "05", [5_000_000_000])
    table.add_files()
    table.optimize_files("--sort-by", "id")
    table.promote_parts("--all")
    put_rows(table, "06", [5_000_000_000], day=6)
    assert table.add_files(check=False).returncode == 0


@mark_issue("only its key retires a file that returns with deleted rows")
def test_retired_directory_names_a_returned_file(cloud):
    table = Table(cloud)
    put_rows(table, f"{DAY}/a", [1, 2])
    put_rows(table, f"{DAY}/b", [3, 4])
    table.add_files()
    table.run_sql("DELETE FROM t WHERE id = 1")
    table.delete_file(f"{DAY}/a")
    table.refresh_files()
    promote_all(table)
    put_rows(table, f"{DAY}/a", [1, 2])
    assert table.add_files(*name_files(table, "--retire", f"{DAY}/"), check=False).returncode == 0
