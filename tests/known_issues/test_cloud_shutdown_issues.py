"""Known issue of a cloud that is stopped before it is ready."""

import os
import signal
import subprocess

import pytest

from harness.process import build_environment, get_binary_path, wait_until


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=subprocess.TimeoutExpired, reason="it waits for every child, not only its nodes")
def test_cloud_that_is_stopped_early_does_not_wait_for_an_inherited_child(tmp_path):
    script = 'sleep 600 & exec "$0" cloud up --directory "$1" --nodes 3 --profile zero-latency'
    command = ["sh", "-c", script, get_binary_path(), tmp_path]
    with subprocess.Popen(command, env=build_environment(None), start_new_session=True) as process:
        try:
            wait_until((tmp_path / "logs/index-0.log").exists, "the first node starts", interval_seconds=0.001)
            process.terminate()
            process.wait(5)
        finally:
            os.killpg(process.pid, signal.SIGKILL)
