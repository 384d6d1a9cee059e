"""Runs a client under resource limits. A limit on CPU time, unlike a timeout, does not depend on the machine's load."""

import subprocess

from harness.process import build_environment


def run_limited_query(cloud, sql, *arguments, cpu_seconds=60, data_bytes=1 << 30):
    """Runs `coldq query`, which a signal ends once it exceeds `cpu_seconds` or `data_bytes`."""
    command = ["prlimit", "--core=0", f"--cpu={cpu_seconds}", f"--data={data_bytes}", cloud.binary_path, "query"]
    environment = build_environment(cloud.variables)
    return subprocess.run(
        [*command, *arguments], input=sql, env=environment, capture_output=True, text=True, timeout=600, check=False
    )
