"""Starts, awaits and stops child processes."""

import os
import subprocess
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from pathlib import Path

REPOSITORY_DIRECTORY = Path(__file__).resolve().parent.parent
CACHE_DIRECTORY = REPOSITORY_DIRECTORY / ".cache"

Argument = str | int | float | Path


class CommandError(RuntimeError):
    """A child process exited with a failure."""


def get_binary_path() -> Path:
    """Returns $COLDQ_BINARY, or the checkout's release build."""
    return Path(os.environ.get("COLDQ_BINARY", REPOSITORY_DIRECTORY / "target/release/coldq")).resolve()


def build_environment(variables: Mapping[str, str] | None = None) -> dict[str, str]:
    """Returns this process's environment with `variables` as the only AWS and coldq settings."""
    inherited = {name: value for name, value in os.environ.items() if not name.startswith(("AWS_", "COLDQ_"))}
    isolated = {"AWS_CONFIG_FILE": os.devnull, "AWS_SHARED_CREDENTIALS_FILE": os.devnull}
    return {**inherited, **isolated, "AWS_EC2_METADATA_DISABLED": "true", **(variables or {})}


def run_coldq(
    *arguments: Argument,
    variables: Mapping[str, str] | None = None,
    check: bool = True,
    timeout_seconds: float | None = 600,
    binary_path: Path | None = None,
) -> subprocess.CompletedProcess[str]:
    """Runs `coldq` to completion. With `check`, a non-zero exit raises `CommandError` with its stderr."""
    process = subprocess.run(
        [str(binary_path or get_binary_path()), *map(str, arguments)],
        env=build_environment(variables),
        stdin=subprocess.DEVNULL,
        capture_output=True,
        text=True,
        timeout=timeout_seconds,
    )
    if check and process.returncode != 0:
        raise CommandError(f"coldq {arguments[0]} exited with code {process.returncode}: {process.stderr.strip()}")
    return process


def wait_until(
    condition: Callable[[], object], description: str, timeout_seconds: float = 60, interval_seconds: float = 0.05
) -> None:
    """Polls `condition` until it is true, or raises `TimeoutError`."""
    deadline = time.monotonic() + timeout_seconds
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"timed out after {timeout_seconds} s waiting until {description}")
        time.sleep(interval_seconds)


@contextmanager
def start_server(
    command: Sequence[Argument],
    log_path: Path,
    is_ready: Callable[[], bool],
    variables: Mapping[str, str] | None = None,
) -> Iterator[subprocess.Popen[bytes]]:
    """Starts `command`, waits for `is_ready`, and terminates the process on exit."""
    with log_path.open("ab") as log:
        environment = build_environment(variables)
        process = subprocess.Popen(list(map(str, command)), env=environment, stdout=log, stderr=log)
    try:
        wait_until(lambda: process.poll() is not None or is_ready(), f"the server with log {log_path} is ready", 120)
        if process.returncode is not None:
            raise CommandError(f"{command[0]} exited with code {process.returncode}: {log_path.read_text()[-4000:]}")
        yield process
    finally:
        process.terminate()
        try:
            process.wait(timeout=30)
        except subprocess.TimeoutExpired:
            process.kill()
            process.wait()
