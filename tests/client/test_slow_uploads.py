"""The files of a local table do not compete for a slow link, on which each would pass its timeout."""

import time

import numpy

from harness.proxy import forward_request, start_proxy


def test_uploads_follow_the_rate_of_the_first_file(coldq, cloud, tmp_path):
    """The first of 4 files takes over 4 s, so that no two of the others fit into the window of 8 s."""
    uploads = []

    def delay_upload(request):
        if request.method != "PUT" or len(request.body) < 1 << 20:
            return forward_request(request)
        start_time = time.monotonic()
        time.sleep(4.5 if request.path.endswith(".0.parquet") else 0.3)
        response = forward_request(request)
        uploads.append((start_time, time.monotonic()))
        return response

    table = {"n": numpy.random.default_rng(1).integers(0, 2**63, 4_000_000)}
    with start_proxy(cloud.variables["AWS_ENDPOINT_URL_S3"], delay_upload) as proxy:
        variables = {**cloud.variables, "AWS_ENDPOINT_URL_S3": proxy.url}
        (tmp_path / "env").write_text("".join(f"{name}={value}\n" for name, value in variables.items()))
        connection = coldq.connect(env_file=tmp_path / "env", timeout=120)
        assert connection.sql("SELECT count(n) FROM t", tables={"t": table}).to_rows() == [(4_000_000,)]
    times = [timestamp for upload in sorted(uploads) for timestamp in upload]
    assert len(uploads) >= 4 and times == sorted(times)
