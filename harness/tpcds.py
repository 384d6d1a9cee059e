"""TPC-DS data and query texts. Both come from a PyPI package: the repository holds no copy."""

import json
from pathlib import Path

from harness.extension import export_from_extension

# The tables pass through a database file, because those of scale factor 10 exceed the memory limit.
EXPORT_SCRIPT = """
pathlib.Path("tables.duckdb").unlink(missing_ok=True)
connection.execute("SET memory_limit = '4GB'; SET threads = 4; ATTACH 'tables.duckdb' AS tpcds; USE tpcds")
connection.execute("CALL dsdgen(sf = {scale_factor})")
for (name,) in connection.execute("SHOW TABLES").fetchall():
    pathlib.Path("tables", name).mkdir(parents=True, exist_ok=True)
    connection.execute(f"COPY {{name}} TO 'tables/{{name}}/data.parquet'")
connection.execute("USE memory; DETACH tpcds")
pathlib.Path("tables.duckdb").unlink()
"""


def generate_tpcds(directory: Path, scale_factor: float) -> tuple[dict[int, str], dict[str, Path]]:
    """Returns the 99 texts by query number, and the tables' directories. Existing tables in `directory` are kept."""
    queries_path = export_from_extension("tpcds", EXPORT_SCRIPT.format(scale_factor=scale_factor), directory)
    queries = {int(number): sql for number, sql in json.loads(queries_path.read_text()).items()}
    return queries, {path.name: path for path in (directory / "tables").iterdir()}
