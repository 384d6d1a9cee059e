"""A vendor's true rows for each day, and the files in which it delivers them."""

import io
from dataclasses import dataclass, replace
from datetime import date, datetime, time, timedelta
from random import Random
from typing import NamedTuple

import pyarrow as pa
from pyarrow import parquet

from harness.cloud import Cloud

EXCHANGES = ["A", "B"]
DAY_MICROSECONDS = 86_400 * 10**6
ENCODED_DAY_COLUMNS = {
    "{date:%Y%m%d}-{exchange}-{name}": "tradedate",
    "{date:%Y/%m/%d}/{exchange}-{name}": "pickupdate",
    "{exchange}/{date}-{name}": "date",
}
"""By layout: the stored column that has the day as an integer or as text. `ts` is then an integer too."""
LAYOUTS = [
    "{date}-{exchange}-{name}",
    "{date}/{exchange}-{name}",
    "date={date}/{exchange}-{name}",
    "date={date}/exchange={exchange}/{name}",
    "exchange={exchange}/date={date}/{name}",
    "exchange={exchange}/{date}-{name}",
    "date={date:%Y%m%d}/exchange={exchange}/{name}",
    "year={date.year}/month={date.month}/day={date.day}/{exchange}-{name}",
    "expiry={expiry}/{date}-{name}",
    "date={date}/expiry={expiry}/{name}",
    "date={date:%Y%m%d}/contract_month={expiry:%Y%m}/{name}",
    "dt={date:%Y%m%d}{hour:02}/{date}-{exchange}-{name}",
    "settlement_date={expiry}/{date}/{name}",
    "tradedate={date:%Y%m%d}/exchange={exchange}/{name}",
    "yyyy={date:%Y}/mm={date:%m}/dd={date:%d}/{exchange}-{name}",
    "ym={date:%Y%m}/day={date.day}/{exchange}-{name}",
    *ENCODED_DAY_COLUMNS,
]
EXPIRIES = {"A": date(2026, 3, 20), "B": date(2026, 6, 19)}
"""By exchange."""


class Row(NamedTuple):
    id: int
    day: date
    exchange: str
    price: int


@dataclass(frozen=True)
class File:
    name: str
    hour: int
    rows: tuple[Row, ...]
    body: bytes = b""
    previous: "File | None" = None
    """The delivery that a correction has replaced."""

    @property
    def day(self) -> date:
        return self.rows[0].day

    @property
    def exchange(self) -> str:
        return self.rows[0].exchange


class Vendor:
    def __init__(self, cloud: Cloud, prefix: str, layout: str, random: Random) -> None:
        self.client, self.bucket = cloud.create_client(), cloud.bucket
        self.prefix, self.layout, self.random = prefix, layout, random
        self.has_load_time = random.random() < 0.5
        self.has_date_directory = layout.startswith("date=") or "/date=" in layout
        self.has_date_column = self.has_date_directory or random.random() < 0.3
        self.partition_column = "date" if self.has_date_column else "ts"
        self.has_epoch_times = ("date={date:%Y" in layout and self.has_date_directory) or "day=" in layout
        """If true, the directories and `ts` have integers, and at most a load time or an expiry has a time type."""
        if self.has_epoch_times:
            self.has_date_column = False
            self.partition_column = "day" if "day=" in layout else "date"
        self.has_expiry_column = "expiry=" not in layout and random.random() < 0.3
        self.load_column = random.choice(["loaded_at", "ds"])
        """`ds` is a date with the name of a day column."""
        self.start_hour = random.choice([0, 12]) if self.has_date_column else 0
        """If 12, a day ends on the next UTC date."""
        self.encoded_day_column, self.has_times_of_day = ENCODED_DAY_COLUMNS.get(layout), False
        if self.encoded_day_column:
            self.has_epoch_times, self.has_date_column, self.partition_column = True, False, self.encoded_day_column
            self.encoded_day_type, self.has_times_of_day = random.choice(["int32", "string"]), random.random() < 0.5
            # The first nanoseconds of a day look like epoch milliseconds.
            self.start_hour = -9
        self.days_by_key: dict[str, date] = {}
        """For all files that were ever uploaded."""
        self.files: dict[str, File] = {}
        """The valid files, by key, whether or not their objects still exist."""
        self.cancelled_ids: set[int] = set()
        self.last_day, self.last_number = date(2026, 1, 4), 0

    def list_true_rows(self, files: list[File]) -> list[Row]:
        return sorted(row for file in files for row in file.rows if row.id not in self.cancelled_ids)

    def list_files(self, day: date) -> list[File]:
        return [file for file in self.files.values() if file.day == day]

    def create_number(self) -> int:
        self.last_number += 1
        return self.last_number

    def format_partition_value(self, day: date) -> str:
        if not self.has_epoch_times:
            return str(day)
        return str(day.day) if self.partition_column == "day" else f"{day:%Y%m%d}"

    def get_key(self, file: File) -> str:
        values = {"exchange": file.exchange, "expiry": EXPIRIES[file.exchange], "hour": file.hour, "name": file.name}
        return f"{self.prefix}{self.layout.format(date=file.day, **values)}.parquet"

    def encode_file(self, file: File) -> File:
        """Returns `file` with new bytes, and a new load time."""
        start = datetime.combine(file.day, time(file.hour)) + timedelta(hours=self.start_hour)
        number = self.create_number()
        columns = {
            "id": pa.array([row.id for row in file.rows], pa.int64()),
            "ts": pa.array([start + timedelta(minutes=10 * index) for index in range(len(file.rows))]),
            "price": pa.array([row.price for row in file.rows], self.random.choice(["int32"] * 9 + ["float64"])),
        }
        if self.has_epoch_times:
            columns["ts"] = columns["ts"].cast(pa.int64())
        if self.has_times_of_day:
            columns["ts"] = pa.array([value % DAY_MICROSECONDS * 1000 for value in columns["ts"].to_pylist()])
        if self.encoded_day_column:
            days = pa.array([f"{file.day:%Y%m%d}"] * len(file.rows))
            columns[self.encoded_day_column] = days.cast(self.encoded_day_type)
        if self.has_date_column and not self.has_date_directory:
            columns["date"] = pa.array([row.day for row in file.rows])
        if "exchange=" not in self.layout:
            columns["exchange"] = pa.array([row.exchange for row in file.rows])
        if self.has_expiry_column:
            columns["expiry"] = pa.array([EXPIRIES[file.exchange]] * len(file.rows))
        if self.has_load_time:
            load_time = datetime(2026, 3, 1) + timedelta(days=number)
            load_value = load_time.date() if self.load_column == "ds" else load_time
            columns[self.load_column] = pa.array([load_value] * len(file.rows))
        body = io.BytesIO()
        parquet.write_table(pa.table(columns, metadata={"delivery": str(number)}), body)
        return replace(file, body=body.getvalue())

    def create_file(self, day: date, exchange: str, hour: int) -> File:
        rows = tuple(Row(self.create_number(), day, exchange, 100) for _ in range(self.random.randint(2, 4)))
        return self.encode_file(File(f"part{self.create_number()}", hour, rows))

    def rename_file(self, file: File) -> File:
        return replace(file, name=f"{self.random.choice(['again', 'reissue'])}{self.create_number()}")

    def correct_file(self, file: File) -> File:
        """Changes a price, and may drop a row."""
        rows = [file.rows[0]._replace(price=100 + self.create_number()), *file.rows[1:]]
        if len(rows) > 2 and self.random.random() < 0.3:
            rows.pop()
        return self.encode_file(replace(file, rows=tuple(rows), previous=file))

    def upload_file(self, file: File) -> None:
        self.client.put_object(Bucket=self.bucket, Key=self.get_key(file), Body=file.body)
        self.files[self.get_key(file)], self.days_by_key[self.get_key(file)] = file, file.day

    def delete_object(self, file: File) -> None:
        self.client.delete_object(Bucket=self.bucket, Key=self.get_key(file))

    def invalidate_file(self, file: File) -> None:
        del self.files[self.get_key(file)]

    def deliver_day(self) -> date:
        self.last_day += timedelta(days=1)
        for exchange in EXCHANGES:
            for hour in (9, 13)[: self.random.randint(1, 2)]:
                self.upload_file(self.create_file(self.last_day, exchange, hour))
        return self.last_day
