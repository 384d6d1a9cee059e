"""Known issues: what a COPY leaves although its report says otherwise."""

import signal
import subprocess

import pytest

from harness.objects import list_paths
from harness.process import build_environment, get_binary_path, wait_until
from harness.proxied_cloud import start_proxied_cloud
from harness.proxied_command import run_proxied_command
from harness.proxy import forward_request


@pytest.mark.xfail(strict=True, reason="no condition of S3 prevents a late PUT from creating a deleted key")
def test_late_marker_does_not_appear_in_a_confirmed_export(cloud):
    prefix, late_requests = "exports/late-marker/", []

    def withhold_first_put(request, _):
        if request.method == "PUT" and prefix in request.path and not late_requests:
            return late_requests.append(request)
        return forward_request(request)

    run_proxied_command(cloud, withhold_first_put, "query", f"COPY (FROM range(10)) TO 's3://{cloud.bucket}/{prefix}'")
    forward_request(late_requests[0])
    assert f"{prefix}coldq_incomplete_export.parquet" not in list_paths(cloud, prefix)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no marker shows that a single file is not yet confirmed")
def test_table_does_not_keep_the_single_file_of_a_cancelled_export(tmp_path):
    with start_proxied_cloud(tmp_path, None) as proxied:
        cloud, published_paths = proxied.cloud, []
        url = f"s3://{cloud.bucket}/exports/rows"
        cloud.run_command("query", f"COPY (SELECT -1::BIGINT AS x) TO '{url}/old.parquet'")
        cloud.add_tables({"numbers": url})

        def withhold_publication_response(request):
            if request.method != "PUT" or not request.path.endswith("/new.parquet"):
                return forward_request(request)
            if not published_paths:
                forward_request(request)
                published_paths.append(request.path)
            return None

        proxied.worker_proxy.handler = withhold_publication_response
        command = [get_binary_path(), "query", f"COPY (FROM range(10) r(x)) TO '{url}/new.parquet'"]
        with subprocess.Popen(command, env=build_environment(cloud.variables), stderr=subprocess.DEVNULL) as copy:
            wait_until(lambda: published_paths, "a worker publishes the file")
            cloud.run_command("table", "refresh", "numbers", check=False)
            cloud.run_command("table", "optimize", "numbers", "--sort-by", "x", check=False)
            copy.send_signal(signal.SIGINT)
        cloud.run_command("table", "refresh", "numbers")
        row_count = cloud.run_query("SELECT count(*) FROM numbers").table[0][0].as_py()
        assert row_count == (11 if copy.returncode == 0 else 1)
