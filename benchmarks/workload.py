"""The size of the benchmark's data, and the parameters drawn for its queries."""

import random
import tempfile
from collections.abc import Sequence
from dataclasses import dataclass, replace
from datetime import date, timedelta
from functools import cached_property
from itertools import count, islice
from pathlib import Path

from pyarrow import parquet

from benchmarks.builds import get_build_id
from benchmarks.queries import Query
from benchmarks.writers import has_instrument_ids
from harness.cloud import Cloud
from harness.dataset import TICK_TABLE_NAMES, generate_ticks
from harness.process import Argument

REAL_QUOTES_PER_DAY = 2_900_000_000
# The join class reads one day: 5 million rows per core, of which one in 21 is a trade.
QUOTES_PER_DAY_PER_CORE = 4_760_000
# The scan class reads this many days. At 6.5 bytes of the 10 to 13 in a row, that is 250 MB per core.
SCAN_DAY_COUNT = 8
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
    earlier_day_fraction: float = 1
    """The size of each day but the last, relative to `quotes_per_day`."""
    skipped_day_count: int = 0
    """Trading days between START_DATE and the first day."""

    @property
    def name(self) -> str:
        """Identifies the rows."""
        skew = "uniform" if self.top_symbol_percent is None else f"top{self.top_symbol_percent:g}"
        earlier = "" if self.earlier_day_fraction == 1 else f"-earlier{self.earlier_day_fraction:g}"
        return f"seed{self.seed}-{self.day_count}x{self.quotes_per_day}{earlier}-{self.symbol_count}symbols-{skew}"

    def list_days(self) -> list[date]:
        days = (START_DATE + timedelta(offset) for offset in count())
        return list(
            islice(
                (day for day in days if day.weekday() < 5),
                self.skipped_day_count,
                self.skipped_day_count + self.day_count,
            )
        )

    def select_day(self, day: date) -> "Workload":
        """Returns the same rows of only that day."""
        skipped_day_count = self.skipped_day_count + self.list_days().index(day)
        return replace(
            self, quotes_per_day=round(self.count_quotes(day, day)), day_count=1, skipped_day_count=skipped_day_count
        )

    def count_quotes(self, first_day: date, last_day: date) -> float:
        """Returns the expected number of quotes from `first_day` to `last_day`, inclusive."""
        days = self.list_days()
        sizes = (1 if day == days[-1] else self.earlier_day_fraction for day in days if first_day <= day <= last_day)
        return self.quotes_per_day * sum(sizes)

    def list_generate_arguments(self, row_order: str) -> list[list[Argument]]:
        """Returns the arguments of one `coldq generate` for each size of day, the largest first."""
        common: list[Argument] = ["--seed", self.seed, "--layout", row_order, "--start-date", str(START_DATE)]
        common += ["--symbols", self.symbol_count]
        if self.top_symbol_percent is None:
            common += ["--distribution", "uniform"]
        else:
            common += ["--top-symbol-percent", self.top_symbol_percent]
        # Each range has its first day's offset, its day count and its size.
        ranges: list[tuple[int, int, float]] = [(0, self.day_count, 1)]
        if self.earlier_day_fraction != 1 and self.day_count > 1:
            ranges = [(self.day_count - 1, 1, 1), (0, self.day_count - 1, self.earlier_day_fraction)]
        return [
            [
                *common,
                *("--skip-days", self.skipped_day_count + offset),
                *("--days", day_count),
                *("--quotes-per-day", round(self.quotes_per_day * fraction)),
            ]
            for offset, day_count, fraction in ranges
        ]

    def generate_symbols(self, directory: Path) -> Path:
        """Returns the path of the table's one file."""
        arguments: list[Argument] = ["--seed", self.seed, "--symbols", self.symbol_count]
        return generate_ticks(directory, *arguments, "--days", 1, "--quotes-per-day", 1)["symbols"] / "symbols.parquet"

    def get_url(self, bucket: str, layout: str) -> str:
        return f"s3://{bucket}/ticks/{self.name}/{layout}"

    def select_catalog(self, cloud: Cloud, layout: str) -> Cloud:
        """Builds may differ in their catalog format, so each has its own catalog."""
        return cloud.with_catalog(f"catalogs/{get_build_id(cloud.binary_path)}/{self.name}-{layout}")

    def add_tables(self, cloud: Cloud, layout: str) -> None:
        urls = {name: f"{self.get_url(cloud.bucket, layout)}/{name}/" for name in TICK_TABLE_NAMES}
        self.select_catalog(cloud, layout).add_tables(urls)

    @cached_property
    def tickers(self) -> list[str]:
        """The symbols, most active first."""
        with tempfile.TemporaryDirectory() as directory:
            return read_tickers({"symbols": self.generate_symbols(Path(directory))})

    def list_symbols(self, layout: str) -> Sequence[str | int]:
        """Returns the values of the column `symbol` in `layout`, most active first."""
        if not has_instrument_ids(layout):
            return self.tickers
        instrument_ids = {ticker: rank for rank, ticker in enumerate(sorted(self.tickers), 1)}
        return [instrument_ids[ticker] for ticker in self.tickers]

    def bind_queries(self, queries: Sequence[Query], draw_index: int, layout: str = "sorted") -> list[Query]:
        """Gives each query its own parameters, which depend only on the seed, its name and `draw_index`."""
        days, symbols = self.list_days(), self.list_symbols(layout)
        full_days = {} if self.earlier_day_fraction == 1 else dict.fromkeys(("day", "early_day"), str(days[-1]))
        return [
            query.bind(
                draw_parameters(random.Random(f"{self.seed}/{query.name}/{draw_index}"), days, symbols) | full_days,
                layout,
            )
            for query in queries
        ]

    def bind_popular_lookups(self, queries: Sequence[Query], layout: str) -> list[Query]:
        """Binds the last day and one of the most active symbols, whose rank has a uniform logarithm."""
        day, symbols = str(self.list_days()[-1]), self.list_symbols(layout)[:POPULAR_SYMBOL_COUNT]
        ranks = [int(len(symbols) ** random.Random(f"{self.seed}/{query.name}").random()) for query in queries]
        return [
            replace(query.bind({"day": day, "symbol": str(symbols[rank - 1])}, layout), name=f"popular_{query.name}")
            for query, rank in zip(queries, ranks, strict=True)
        ]


def read_tickers(table_directories: dict[str, Path]) -> list[str]:
    symbols = parquet.read_table(table_directories["symbols"]).sort_by("liquidity_rank")
    return list(symbols["symbol"].to_pylist())


def draw_parameters(generator: random.Random, days: Sequence[date], symbols: Sequence[str | int]) -> dict[str, str]:
    """`symbols` starts with the most active."""
    scan_day_count = min(SCAN_DAY_COUNT, len(days))
    first_index = generator.randint(0, len(days) - scan_day_count)
    last_index = first_index + scan_day_count - 1
    return {
        "day": str(generator.choice(days)),
        # For a join with all earlier days, which the reference has to sort.
        "early_day": str(generator.choice(days[2:4] or days[-1:])),
        "first_day": str(days[first_index]),
        "previous_day": str(days[max(0, last_index - 1)]),
        "last_day": str(days[last_index]),
        # Within 5% of the median by activity.
        "symbol": str(symbols[generator.randint(len(symbols) * 45 // 100, len(symbols) * 55 // 100)]),
        "top_symbol": str(symbols[0]),
        "active_symbol": str(generator.choice(symbols[5:15] or symbols)),
        "watchlist": ", ".join(map(repr, generator.sample(symbols, max(1, len(symbols) // 8)))),
    }
