"""Writes `catalog-version-4-ticks.tar.xz` with the release 75d8752, and records its answers.

COLDQ_BINARY=PATH python -m tests.data.generate_format_4_catalog
"""

import tempfile
from pathlib import Path

from harness.cloud import start_cloud
from tests.data.generate_catalogs import (
    FIRST_PATH,
    Scenario,
    add_lake_tables,
    download_objects,
    read_rows,
    write_archive,
)
from tests.support.old_catalogs import OldCatalog

FIRST_DAY = "date = '2026-01-05'"


class WriteScenario(Scenario):
    def delete_rows(self, condition):
        self.catalog.run_sql(f"DELETE FROM {self.name} WHERE {condition}")

    def promote_first_day(self):
        self.catalog.run_table_command("promote", self.name, "--partition", "date=2026-01-05")

    def decide_file(self, option, file_name):
        self.refresh_table(option, self.catalog.get_url(f"{self.name}/date=2026-01-05/{file_name}.parquet"))

    def copy_original(self):
        body = self.catalog.read_file(f"{self.name}/{FIRST_PATH}")
        self.catalog.put_file(f"{self.name}/date=2026-01-05/copy.parquet", body)


OPTIMIZE, PROMOTE = [WriteScenario.optimize_table], [WriteScenario.promote_first_day]
INSERT, DELETE_ROW = [WriteScenario.insert_row, 20, 5], [WriteScenario.delete_rows, "id = 2"]
DELETE_DAY, DELETE_ORIGINAL = [WriteScenario.delete_rows, FIRST_DAY], [WriteScenario.delete_original]
CORRECTION = [[WriteScenario.put_ticks, 5, "c", [1, 2, 8]], [WriteScenario.decide_file, "--accept", "c"]]
SCENARIOS = {
    "plain": [],
    "optimized": [INSERT, OPTIMIZE],
    "row_deleted": [DELETE_ROW],
    "row_deleted_optimized": [DELETE_ROW, OPTIMIZE],
    "optimized_row_deleted": [OPTIMIZE, DELETE_ROW],
    "file_deleted": [[WriteScenario.delete_rows, "id IN (3, 4)"], INSERT],
    "day_deleted": [DELETE_DAY, DELETE_ORIGINAL, [WriteScenario.refresh_table]],
    "promoted": [OPTIMIZE, PROMOTE],
    "promoted_without_source": [OPTIMIZE, PROMOTE, DELETE_ORIGINAL, DELETE_ROW],
    "promoted_with_copy": [
        OPTIMIZE,
        PROMOTE,
        [WriteScenario.copy_original],
        [WriteScenario.decide_file, "--retire", "copy"],
    ],
    "corrected": [OPTIMIZE, PROMOTE, DELETE_DAY, *CORRECTION],
}
DEFINITIONS = """
    BEGIN; CREATE TABLE created AS FROM plain ORDER BY price; DELETE FROM created WHERE id = 7; COMMIT;
    CREATE MATERIALIZED VIEW bars PARTITION BY (date) AS
    SELECT date, sum(price) AS total FROM row_deleted GROUP BY ALL"""


def generate_ticks(cloud):
    catalog = OldCatalog(cloud, "version-4-ticks", {})
    for name, steps in SCENARIOS.items():
        scenario = WriteScenario(catalog, name)
        for run_step, *arguments in steps:
            run_step(scenario, *arguments)
    catalog.run_sql(DEFINITIONS)
    catalog.run_sql("REFRESH MATERIALIZED VIEW bars")
    with tempfile.TemporaryDirectory() as directory:
        add_lake_tables(catalog, Path(directory))
    queries = [f"SELECT rowid, * FROM {name} LIMIT 1000" for name in [*SCENARIOS, "created"]]
    queries += [f"FROM {name} ORDER BY ALL" for name in ["bars", "delta", "delta_pinned", "iceberg"]]
    answers = {
        "queries": {sql: catalog.run_sql(sql) for sql in queries},
        "last_query_id": read_rows(catalog, "history", "--limit", 1)[0]["query_id"],
        "version": max(int(line.split()[0]) for line in catalog.run_table_command("versions").stdout.splitlines()),
    }
    write_archive(catalog.prefix, download_objects(catalog, answers))


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as directory, start_cloud(Path(directory), node_count=1) as cloud:
        generate_ticks(cloud)
