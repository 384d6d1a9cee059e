"""An open bug on a slow link. A loaded machine only makes that link slower."""

import numpy
import pyarrow as pa
import pytest
from pyarrow import parquet

from harness.cloud import start_cloud
from tests.support.network_links import run_over_link, start_link


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the timeout of a PUT assumes 256 KiB/s")
def test_local_table_is_uploaded_over_a_slow_link(tmp_path):
    path = tmp_path / "t.parquet"
    parquet.write_table(pa.table({"n": numpy.random.default_rng(1).integers(0, 2**63, 300_000)}), path)
    with (
        start_cloud(tmp_path / "cloud", node_count=1) as cloud,
        start_link(cloud.variables["AWS_ENDPOINT_URL_S3"]) as link,
    ):
        link.bits_per_second = 0.8e6
        process = run_over_link(cloud, link, "query", "SELECT count(n) FROM t", "--table", f"t={path}")

    assert process.returncode == 0, process.stderr
