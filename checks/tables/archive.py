"""The user's files under a table's URL, and random changes of them."""

import io
import re
from dataclasses import replace
from datetime import date, datetime, timedelta
from random import Random
from urllib.parse import unquote

import pyarrow as pa
from pyarrow import parquet

from checks.tables.model import File, Listing, Row
from harness.cloud import Cloud
from harness.proxy import Request, Response, create_s3_error, forward_request

DAYS = [1, 2, 3, 4]
"""Of January 2026."""


class Archive:
    def __init__(self, cloud: Cloud, prefix: str, random: Random) -> None:
        self.client, self.bucket, self.prefix, self.random = cloud.create_client(), cloud.bucket, prefix, random
        self.has_directories = random.random() < 0.7
        self.files: dict[str, File] = {}
        self.archived_keys: set[str] = set()
        self.last_id = 0

    def list_files(self) -> Listing:
        return Listing(frozenset(self.files.values()), frozenset(self.files[key] for key in self.archived_keys))

    def forward_request(self, request: Request) -> Response:
        """Adds storage classes, which the stand-in lacks."""
        if request.path.removeprefix(f"{self.bucket}/") in self.archived_keys:
            return create_s3_error(403, "InvalidObjectState")

        def set_storage_class(match: re.Match[bytes]) -> bytes:
            return match[1] + b"GLACIER" if unquote(match[2]) in self.archived_keys else match[0]

        response = forward_request(request)
        if "list-type" not in request.target:
            return response
        return replace(
            response, body=re.sub(rb"(<Key>(.*?)</Key>.*?<StorageClass>)\w*", set_storage_class, response.body)
        )

    def create_row(self, day: int, price: float, note: str | None = None) -> Row:
        self.last_id += 1
        return Row(self.last_id, day, 24 * (day - 1) + self.random.randrange(24), price, note)

    def choose_key(self, day: int) -> str:
        directory = f"day=2026-01-{day:02}/" if self.has_directories else f"{day}/"
        return f"{self.prefix}{directory}{self.random.randrange(4)}.parquet"

    def put_file(self, key: str, body: bytes, rows: tuple[Row, ...], schema: str) -> None:
        etag = self.client.put_object(Bucket=self.bucket, Key=key, Body=body)["ETag"]
        self.files[key] = File(key, etag, rows, schema, len(body))
        self.archived_keys.discard(key)

    def remove_file(self, key: str) -> None:
        self.client.delete_object(Bucket=self.bucket, Key=key)
        del self.files[key]
        self.archived_keys.discard(key)

    def write_random_rows(self, key: str) -> str:
        first_day = int(key.split("/")[-2][-1])
        days = [first_day] if self.has_directories or self.random.random() < 0.8 else DAYS
        price_type = self.random.choice([pa.int32()] * 6 + [pa.int64(), pa.float64()])
        # A FLOAT rounds the larger prices.
        prices = [0.5, 2**24 + 1.25] if price_type == pa.float64() else [3, 2**24 + 1]
        note = "late" if self.random.random() < 0.1 else None
        row_count = self.random.choice([0] + [1, 2, 3] * 6)
        rows = tuple(
            self.create_row(self.random.choice(days), self.random.choice(prices), note) for _ in range(row_count)
        )
        columns = {
            "id": pa.array([row.id for row in rows], pa.int64()),
            "ts": pa.array([datetime(2026, 1, 1) + timedelta(hours=row.hour) for row in rows], pa.timestamp("us")),
            "price": pa.array([row.price for row in rows], price_type),
        }
        if note:
            columns["note"] = pa.array([note] * row_count, pa.string())
        if not self.has_directories:
            columns["day"] = pa.array([date(2026, 1, row.day) for row in rows], pa.date32())
        body = io.BytesIO()
        parquet.write_table(pa.table(columns), body)
        self.put_file(key, body.getvalue(), rows, f"{price_type} {note} {row_count > 0}")
        return f"{key} {price_type} {[tuple(row) for row in rows]}"

    def upload_file(self) -> str:
        return self.write_random_rows(self.choose_key(self.random.choice(DAYS)))

    def choose_existing_key(self) -> str:
        return self.random.choice(sorted(self.files))

    def overwrite_file(self) -> str:
        return self.write_random_rows(self.choose_existing_key())

    def copy_file(self, removes_source: bool = False) -> str:
        source_key, day = self.choose_existing_key(), self.random.choice(DAYS)
        source, key = self.files[source_key], self.choose_key(day)
        body = self.client.get_object(Bucket=self.bucket, Key=source_key)["Body"].read()
        if removes_source:
            self.remove_file(source_key)
        rows = tuple(row._replace(day=day) for row in source.rows) if self.has_directories else source.rows
        self.put_file(key, body, rows, source.schema)
        return f"{source_key} to {key}"

    def move_file(self) -> str:
        return self.copy_file(removes_source=True)

    def delete_file(self) -> str:
        self.remove_file(key := self.choose_existing_key())
        return key

    def archive_file(self) -> str:
        self.archived_keys.add(key := self.choose_existing_key())
        return key

    def unarchive_files(self) -> str:
        keys, self.archived_keys = self.archived_keys, set()
        return " ".join(sorted(keys))
