"""Exports query texts and data from DuckDB's TPC extensions."""

import fcntl
import subprocess
import sys
from pathlib import Path

from harness.process import CACHE_DIRECTORY

# The extensions exist only for this older DuckDB, so it is installed and run apart from the reference.
EXTENSION_VERSION = "1.5.5"
SCRIPT_TEMPLATE = """
import json, pathlib, sys
sys.path.insert(0, "packages")
import duckdb
connection = duckdb.connect(config=dict(autoinstall_known_extensions=False))
connection.load_extension(str(next(pathlib.Path.cwd().rglob("{name}.duckdb_extension"))))
connection.execute("SET enable_progress_bar = false")
{script}
print(json.dumps(dict(connection.execute("FROM {name}_queries()").fetchall())))
"""


def export_from_extension(name: str, script: str = "", directory: Path | None = None) -> Path:
    """Returns a JSON file with the texts by query number.

    The first call for a `directory` installs the extension `name`, and runs `script` there.
    """
    directory = directory or CACHE_DIRECTORY / name
    directory.mkdir(parents=True, exist_ok=True)
    queries_path = directory / "queries.json"
    with (directory / "lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not queries_path.exists():
            packages = [f"{package}=={EXTENSION_VERSION}" for package in ("duckdb", f"duckdb-extension-{name}")]
            install = ["-m", "pip", "install", "--quiet", "--no-deps", "--upgrade", "--target", "packages"]
            subprocess.run([sys.executable, *install, *packages], check=True, cwd=directory)
            program = SCRIPT_TEMPLATE.format(name=name, script=script)
            queries_path.write_bytes(subprocess.check_output([sys.executable, "-c", program], cwd=directory))
    return queries_path
