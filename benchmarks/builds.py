"""Chooses which build of coldq plans a query, and which executable the launcher starts for its workers."""

import shlex
from pathlib import Path


def get_build_id(binary_path: Path) -> str:
    """Changes whenever the binary is rebuilt."""
    status = binary_path.stat()
    return f"{status.st_size}-{status.st_mtime_ns}"


def install_worker(cloud_directory: Path, binary_path: Path) -> Path:
    """Makes the returned script, which is the cloud's worker command, run the worker of that build."""
    worker_path = binary_path.with_name(f"{binary_path.name}-worker")
    command = [str(worker_path)] if worker_path.exists() else [str(binary_path), "worker"]
    path = cloud_directory / "worker"
    cloud_directory.mkdir(parents=True, exist_ok=True)
    path.with_suffix(".tmp").write_text(f"#!/bin/sh\nexec {shlex.join(command)}\n")
    path.with_suffix(".tmp").chmod(0o755)
    return path.with_suffix(".tmp").replace(path)
