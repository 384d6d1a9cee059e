"""The retrieval fees that refuse a query before its launch."""

from dataclasses import replace

from harness.proxied_cloud import start_proxied_cloud
from harness.proxy import forward_request
from tests.support.parquet_files import add_files
from tests.support.prices import DOLLARS_PER_GLACIER_READ

FILE_COUNT = 96


def test_small_limit_does_not_exempt_retrieval_fees_from_the_refusal(tmp_path):
    def set_storage_class(request):
        response = forward_request(request)
        if "list-type" not in request.target:
            return response
        return replace(response, body=response.body.replace(b">STANDARD<", b">GLACIER_IR<"))

    files = {f"{index}.parquet": {"n": [2 * index, 2 * index + 2]} for index in range(FILE_COUNT)}
    with start_proxied_cloud(tmp_path / "cloud") as proxied:
        proxied.client_proxy.handler = proxied.worker_proxy.handler = set_storage_class
        cloud, _ = add_files(proxied.cloud, tmp_path / "files", files)
        max_cost = FILE_COUNT * DOLLARS_PER_GLACIER_READ / 2
        sql = "SELECT n FROM t WHERE n % 2 = 1 LIMIT 10"
        assert "the query was refused" in cloud.run_command("query", sql, "--max-cost", max_cost, check=False).stderr
