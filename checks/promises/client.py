"""Runs `coldq` processes and records what they return."""

import json
import re
import subprocess
import threading
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

from checks.promises.record import Command
from harness.cloud import Cloud
from harness.process import Argument, build_environment, get_binary_path

QUERY_ID_PATTERN = re.compile(r"^query ([0-9a-f]{24})$", re.MULTILINE)
# Above every query's timeout. A process that is killed here counts as a missed deadline.
PROCESS_TIMEOUT_SECONDS = 400

LaunchCallback = Callable[[subprocess.Popen[str], str], None]
"""Gets the client's process and the query's ID, once the client has printed it."""


def record_command(
    cloud: Cloud,
    *arguments: Argument,
    on_launch: LaunchCallback | None = None,
    kill_delay_seconds: float = PROCESS_TIMEOUT_SECONDS,
) -> Command:
    texts = list(map(str, arguments))
    start_time = time.time()
    with subprocess.Popen(
        [str(get_binary_path()), *texts],
        env=build_environment(cloud.get_variables(arguments)),
        stdin=subprocess.DEVNULL,
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
        text=True,
    ) as process:
        assert process.stdout is not None and process.stderr is not None
        watchdog = threading.Timer(kill_delay_seconds, process.kill)
        watchdog.start()
        # Every recorded command writes little to stdout, so reading stderr first cannot block it.
        stderr = process.stderr.readline()
        callback = None
        if on_launch is not None and (match := QUERY_ID_PATTERN.match(stderr)):
            callback = threading.Thread(target=on_launch, args=(process, match[1]))
            callback.start()
        stderr += process.stderr.read()
        stdout, exit_code = process.stdout.read(), process.wait()
        end_time = time.time()
        watchdog.cancel()
        if callback is not None:
            callback.join()
    return Command(texts, start_time, end_time, exit_code, stdout, stderr)


def record_command_with_output(
    cloud: Cloud, directory: Path, output_name: str, *arguments: Argument, on_launch: LaunchCallback | None = None
) -> Command:
    """Adds `--output`, with a file in an empty directory under the run's `directory`."""
    output_path = directory / "outputs" / output_name / "rows.parquet"
    output_path.parent.mkdir(parents=True)
    command = record_command(cloud, *arguments, "--output", output_path, on_launch=on_launch)
    command.output_path = str(output_path.relative_to(directory)) if output_path.exists() else None
    command.other_file_names = [path.name for path in output_path.parent.iterdir() if path != output_path]
    return command


def read_history(cloud: Cloud) -> list[dict[str, Any]]:
    return list(json.loads(cloud.run_command("history", "--format", "json", "--limit", 1_000_000).stdout))


def find_query_id(command: Command) -> str | None:
    match = QUERY_ID_PATTERN.search(command.stderr)
    return match[1] if match else None
