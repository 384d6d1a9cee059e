"""Known limits of what a client can report by its deadline."""

import time

import pytest

from harness.proxied_command import run_proxied_command
from harness.proxy import forward_request

ENDLESS_SQL = "SELECT max(md5(a.range::VARCHAR || b.range::VARCHAR)) FROM range(20000) a, range(20000) b"


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="only a stored outcome excludes a later success, and its PUT ends too late",
)
def test_timeout_is_certain_with_a_slow_store(cloud):
    def delay_outcome(request, _):
        time.sleep(2 if "/outcomes/" in request.path else 0)
        return forward_request(request)

    process = run_proxied_command(cloud, delay_outcome, "query", "--workers", 1, "--timeout", 3, ENDLESS_SQL)
    assert "unknown" not in process.stderr
