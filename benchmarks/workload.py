"""The size of the benchmark's data, and the parameters drawn for its queries."""

import os
import random
import tempfile
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass, replace
from datetime import date, timedelta
from functools import cached_property
from itertools import count, islice
from pathlib import Path

from pyarrow import parquet

from benchmarks.queries import Query
from harness.cloud import Cloud
from harness.dataset import TICK_TABLE_NAMES, generate_ticks
from harness.process import Argument, CommandError, run_coldq
from harness.reference import Reference

# The join class reads one day: 5 million rows per core, of which one in 21 is a trade.
QUOTES_PER_DAY_PER_CORE = 4_760_000
# The scan class reads this many days. At 6.5 bytes of the 10 to 13 in a row, that is 250 MB per core.
SCAN_DAY_COUNT = 8
LOAD_ATTEMPT_COUNT = 4
POPULAR_SYMBOL_COUNT = 100
START_DATE = date(2026, 1, 5)


@dataclass(frozen=True)
class Workload:
    seed: int
    quotes_per_day: int
    day_count: int = SCAN_DAY_COUNT
    symbol_count: int = 8000
    top_symbol_percent: float | None = 5
    """`None` makes all symbols equally active."""

    @property
    def name(self) -> str:
        """Identifies the rows."""
        skew = "uniform" if self.top_symbol_percent is None else f"top{self.top_symbol_percent:g}"
        return f"seed{self.seed}-{self.day_count}x{self.quotes_per_day}-{self.symbol_count}symbols-{skew}"

    def list_days(self) -> list[date]:
        days = (START_DATE + timedelta(offset) for offset in count())
        return list(islice((day for day in days if day.weekday() < 5), self.day_count))

    def build_generate_arguments(self, layout: str) -> list[Argument]:
        arguments: list[Argument] = ["--seed", self.seed, "--layout", layout, "--start-date", str(START_DATE)]
        arguments += ["--days", self.day_count, "--quotes-per-day", self.quotes_per_day]
        arguments += ["--symbols", self.symbol_count]
        if self.top_symbol_percent is None:
            return [*arguments, "--distribution", "uniform"]
        return [*arguments, "--top-symbol-percent", self.top_symbol_percent]

    def generate_files(self, directory: Path, layout: str, *arguments: Argument) -> dict[str, Path]:
        """Writes the tables to a local directory, unless they are there."""
        return generate_ticks(directory, *self.build_generate_arguments(layout), *arguments)

    @contextmanager
    def open_shard(self, directory: Path, shard_index: int, shard_count: int) -> Iterator[Reference]:
        """Generates the ticks of every `shard_count`-th symbol under `directory`, and deletes them afterwards."""
        directory.mkdir(parents=True, exist_ok=True)
        # The stand-ins' nodes may run on the same machine.
        memory_limit_bytes = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE") // 2
        with tempfile.TemporaryDirectory(dir=directory) as name:
            directories = self.generate_files(Path(name), "sorted", "--symbol-shard", f"{shard_index}/{shard_count}")
            reference = Reference(
                directories, {"temp_directory": f"{name}/spill", "memory_limit": f"{memory_limit_bytes}B"}
            )
            with reference.connection:
                yield reference

    def get_url(self, bucket: str, layout: str) -> str:
        return f"s3://{bucket}/ticks/{self.name}/{layout}"

    def generate_objects(self, cloud: Cloud, layout: str, *arguments: Argument, bucket: str = "") -> str:
        """Writes the tables to the store, unless they are there, and returns the generator's summary."""
        arguments = (self.get_url(bucket or cloud.bucket, layout), *self.build_generate_arguments(layout), *arguments)

        def run_generator() -> str:
            return run_coldq(
                "generate", *arguments, variables=cloud.loader_variables, timeout_seconds=None
            ).stderr.strip()

        # A store that all machines saturate can time out an upload. The next run resumes where this one stopped.
        for _ in range(LOAD_ATTEMPT_COUNT - 1):
            try:
                return run_generator()
            except CommandError as error:
                print(error, flush=True)
        return run_generator()

    def select_catalog(self, cloud: Cloud, layout: str) -> Cloud:
        return cloud.with_catalog(f"catalogs/{self.name}-{layout}")

    def add_tables(self, cloud: Cloud, layout: str) -> None:
        urls = {name: f"{self.get_url(cloud.bucket, layout)}/{name}/" for name in TICK_TABLE_NAMES}
        self.select_catalog(cloud, layout).add_tables(urls)

    @cached_property
    def tickers(self) -> list[str]:
        """The symbols, most active first."""
        with tempfile.TemporaryDirectory() as directory:
            arguments: list[Argument] = ["--seed", self.seed, "--symbols", self.symbol_count]
            return read_tickers(generate_ticks(Path(directory), *arguments, "--days", 1, "--quotes-per-day", 1))

    def bind_queries(self, queries: Sequence[Query], draw_index: int) -> list[Query]:
        """Gives each query its own parameters, which depend only on the seed, its name and `draw_index`."""
        days = self.list_days()
        return [
            query.bind(draw_parameters(random.Random(f"{self.seed}/{query.name}/{draw_index}"), days, self.tickers))
            for query in queries
        ]

    def bind_popular_lookups(self, queries: Sequence[Query]) -> list[Query]:
        """Binds the last day and one of the most active symbols, whose rank has a uniform logarithm."""
        day, candidate_count = str(self.list_days()[-1]), min(POPULAR_SYMBOL_COUNT, self.symbol_count)
        ranks = [int(candidate_count ** random.Random(f"{self.seed}/{query.name}").random()) for query in queries]
        return [
            replace(query.bind({"day": day, "symbol": self.tickers[rank - 1]}), name=f"popular_{query.name}")
            for query, rank in zip(queries, ranks, strict=True)
        ]


def read_tickers(table_directories: dict[str, Path]) -> list[str]:
    symbols = parquet.read_table(table_directories["symbols"]).sort_by("liquidity_rank")
    return list(symbols["symbol"].to_pylist())


def draw_parameters(generator: random.Random, days: Sequence[date], tickers: Sequence[str]) -> dict[str, str]:
    scan_day_count = min(SCAN_DAY_COUNT, len(days))
    first_index = generator.randint(0, len(days) - scan_day_count)
    return {
        "day": str(generator.choice(days)),
        # For a join with all earlier days, which the reference has to sort.
        "early_day": str(generator.choice(days[2:4] or days[-1:])),
        "first_day": str(days[first_index]),
        "last_day": str(days[first_index + scan_day_count - 1]),
        # Within 5% of the median by activity.
        "symbol": tickers[generator.randint(len(tickers) * 45 // 100, len(tickers) * 55 // 100)],
        "top_symbol": tickers[0],
    }
