"""Runs one `coldq` command behind a proxy of its own, whose handler can also signal the process."""

import subprocess
from collections.abc import Callable
from concurrent.futures import Future

from harness.cloud import Cloud
from harness.process import Argument, build_environment, get_binary_path
from harness.proxy import Request, Response, start_proxy

ProcessHandler = Callable[[Request, subprocess.Popen[str]], Response | None]


def run_proxied_command(
    cloud: Cloud, handler: ProcessHandler, *arguments: Argument, stdin_text: str = ""
) -> subprocess.CompletedProcess[str]:
    """Only the client's store requests pass `handler`."""
    started: Future[subprocess.Popen[str]] = Future()
    command = [str(get_binary_path()), *map(str, arguments)]
    with start_proxy(
        cloud.variables["AWS_ENDPOINT_URL_S3"], lambda request: handler(request, started.result())
    ) as proxy:
        environment = build_environment({**cloud.variables, "AWS_ENDPOINT_URL_S3": proxy.url})
        pipe = subprocess.PIPE
        with subprocess.Popen(command, env=environment, stdin=pipe, stdout=pipe, stderr=pipe, text=True) as process:
            started.set_result(process)
            try:
                stdout, stderr = process.communicate(stdin_text, timeout=100)
            finally:
                process.kill()
    return subprocess.CompletedProcess(command, process.returncode, stdout, stderr)
