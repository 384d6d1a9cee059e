"""Known issue: a copy that replaces every version key of a catalog leaves a query nothing to compare."""

import pytest

from harness.objects import get_root_key, list_paths
from tests.support.backups import copy_paths


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="`catalog/versions/` equals that of an honest copy")
def test_query_refuses_a_catalog_whose_versions_a_copy_has_replaced(cloud, tmp_path):
    source, destination = (cloud.with_catalog(f"{tmp_path.name}-{name}") for name in ("source", "destination"))
    source.run_command("query", "CREATE TABLE t AS SELECT 1 AS n")
    copy_paths(source, destination, bool)
    destination.run_command("query", "INSERT INTO t VALUES (2)")
    source.run_command("query", "INSERT INTO t VALUES (3)")
    # This is what `aws s3 sync --delete` does.
    for path in set(list_paths(destination)) - set(list_paths(source)):
        cloud.create_client().delete_object(Bucket=cloud.bucket, Key=get_root_key(destination) + path)
    copy_paths(source, destination, bool)
    process = destination.run_command("query", "FROM t", check=False)
    assert process.returncode == 1 or "2" in process.stdout.split()
