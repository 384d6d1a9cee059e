"""Writes `catalog-version-4-views.tar.xz` with commit 75d8752.

COLDQ_BINARY=PATH python -m tests.data.generate_view_catalog
"""

import tempfile
from pathlib import Path

from harness.cloud import start_cloud
from tests.data.generate_catalogs import download_objects, write_archive
from tests.support.old_catalogs import OldCatalog

QUERY = "SELECT day, id, ewm_mean(ratio, 2 IGNORE NULLS) OVER (PARTITION BY day ORDER BY id) AS mean FROM t"

if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as directory, start_cloud(Path(directory), node_count=1) as cloud:
        catalog = OldCatalog(cloud, "version-4-views", {})
        for day in (1, 2):
            catalog.put_file(f"t/day={day}/a.parquet", {"id": [3, 2, 1], "ratio": [5.0, float("inf"), day]})
        catalog.run_table_command("add", "t", catalog.get_url("t"))
        catalog.run_table_command("optimize", "t", "--partition-by", "day", "--sort-by", "id")
        catalog.run_sql(f"CREATE MATERIALIZED VIEW v PARTITION BY day AS {QUERY}; REFRESH MATERIALIZED VIEW v")
        write_archive(catalog.prefix, download_objects(catalog, {"query": QUERY}))
