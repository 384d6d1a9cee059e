"""Known issue: a partition directory does not store its key's type."""

import uuid

import pytest

from tests.support.substituted_types import FIRST, load_orders


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="the key is read back as lowercase text")
def test_uuid_partition_key_of_an_export_matches_uppercase_text(cloud, tmp_path):
    cloud = load_orders(cloud.with_catalog(f"catalogs/{uuid.uuid4().hex}"), tmp_path).cloud
    url = f"s3://{cloud.bucket}/exports/{uuid.uuid4().hex}"
    cloud.run_command("query", f"COPY (SELECT id, u FROM orders) TO '{url}' (PARTITION_BY (u))")

    def count_matches(source, text):
        return cloud.run_query(f"SELECT count(*) FROM {source} WHERE u = '{text}'").table[0][0].as_py()

    export = f"'{url}/*/*.parquet'"
    assert count_matches("orders", FIRST.upper()) == count_matches(export, FIRST.lower()) == 1
    if count_matches(export, FIRST.upper()) != 1:
        pytest.fail("the export's key does not compare as a UUID")
