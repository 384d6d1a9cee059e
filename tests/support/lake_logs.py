"""Appends to lake tables, and deletes files of their logs."""

from pathlib import Path

import pyarrow as pa

SCHEMA = pa.schema({"id": pa.int64()})


def read_ids(lake, table="'@'"):
    return lake.run_query(f"SELECT id FROM {table} ORDER BY id")["id"].to_pylist()


def append_ids(table, ids):
    for row_id in ids:
        table.append(pa.table({"id": [row_id]}))


def get_local_path(url):
    return Path(url.removeprefix("file://"))


def delete_files(lake, *patterns):
    client = lake.cloud.create_client()
    for path in [path for pattern in patterns for path in lake.path.glob(pattern)]:
        key = f"{lake.prefix}/{path.relative_to(lake.path)}"
        client.delete_object(Bucket=lake.cloud.bucket, Key=key)
        path.unlink()
