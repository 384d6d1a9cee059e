"""Known issues: nested UUIDs that commit e11a78a copied as BLOBs."""

import pytest
from test_nested_uuid_upgrade import UUID_FILTER, cloud, delete_original  # noqa: F401
from test_table_writes import run_sql


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the copy has the row, and stores a plain BLOB")
def test_refresh_restores_nested_uuids_after_the_deletion_of_an_original(cloud):  # noqa: F811
    delete_original(cloud, "a")
    cloud.run_command("table", "refresh")
    assert run_sql(cloud, UUID_FILTER) == ["10"]
