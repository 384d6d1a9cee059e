"""Random tick-like tables. All have the same column names, while types, sizes and value distributions vary."""

from collections.abc import Sequence
from dataclasses import dataclass, replace
from decimal import Decimal
from random import Random
from typing import Any

import pyarrow as pa

NANOSECONDS_PER_DAY = 86_400 * 10**9
NANOSECONDS_PER_UNIT = {"ns": 1, "us": 10**3, "ms": 10**6}
# Days since 1970: an ordinary Monday, the epoch and a new year.
FIRST_DAYS = (20_458, 20_458, -2, 20_452)
TIME_ZONES = ("UTC",) * 18 + ("America/New_York", "Asia/Kolkata")
# UTC days on which a zone's offset changes. Santiago skips a midnight, and Lord Howe shifts by 30 minutes.
OFFSET_CHANGES = (
    ("America/New_York", 20_520),
    ("America/New_York", 20_394),
    ("Europe/London", 20_387),
    ("America/Santiago", 20_338),
    ("Australia/Lord_Howe", 20_547),
)
INFINITE_TIMES = (2**63 - 1, -(2**63) + 1)

# A batch has 8,192 rows, so the largest tables take several.
ROW_COUNTS = {
    "quotes": (0, 7, 60, 400, 400, 1_500, 1_500, 1_500, 3_000, 3_000, 5_000, 5_000, 20_000),
    "trades": (0, 1, 12, 100, 100, 300, 300, 300, 700, 700, 1_500, 3_000),
    "orders": (0, 1, 2, 5, 9, 14, 20, 30, 45, 80),
}

# Hash keys and sort keys pack short strings into words, and views inline 12 bytes. These are on both sides of each
# limit, share long prefixes, or differ only in trailing bytes.
SYMBOLS = (
    *(
        "A",
        "AA",
        "AAPL",
        "B",
        "BRK.B",
        "MSFT",
        "SPY",
        "ZZ",
        "a",
        "aapl",
        "",
        " ",
        "A ",
        "A\x01",
        "%",
        "O'N",
        "é",
        "日本",
    ),
    *("ABCDEFGHIJKLMNOPQRSTUVWXYZ"[:length] for length in (6, 7, 8, 9, 11, 12, 13, 15, 16, 17, 24)),
    *(f"SPY   260116C0050{digit}000" for digit in range(4)),
    *("ABCDEFGX", "ABCDEFGHIJKX", "ééééééé", "\U0010ffff", "L" * 70 + "1", "L" * 70 + "2"),
)
VENUES = ("ARCA", "BATS", "IEX", "N", "Q", "NYSE American")
SPECIAL_FLOATS = (float("nan"), float("inf"), float("-inf"), -0.0, 0.0)
INTEGER_TYPES = (pa.int8(), pa.int16(), pa.int32(), pa.int32(), pa.int64(), pa.int64(), pa.uint8(), pa.uint32())
DECIMAL_TYPES = ((12, 4), (12, 4), (9, 2), (18, 6), (6, 1), (22, 3))


@dataclass(frozen=True)
class Domain:
    """What the tables of one dataset share, so that their rows match in joins."""

    symbols: Sequence[str]
    symbol_weights: Sequence[float]
    days: Sequence[int]
    time_type: pa.DataType
    step_nanoseconds: int
    step_count: int
    """Each day's times are this many multiples of `step_nanoseconds`. Few steps give many ties."""
    opening_nanoseconds: int
    time_zones: Sequence[str]
    infinite_time_share: float

    def draw_time(self, random: Random, day: int) -> int:
        offset = self.opening_nanoseconds + random.randrange(self.step_count) * self.step_nanoseconds
        return day * NANOSECONDS_PER_DAY + offset


def draw_domain(random: Random) -> Domain:
    symbols = random.sample(SYMBOLS, random.choice((1, 2, 3, 5, 8, 12, 20, len(SYMBOLS))))
    if random.random() < 0.3:
        symbols = [f"S{index:03}" for index in range(random.choice((4, 10, 40, 200)))]
        random.shuffle(symbols)
    skew = random.choice((0, 1, 1, 2.5))
    first_day = random.choice(FIRST_DAYS)
    days = sorted(random.sample(range(first_day, first_day + 7), random.choice((1, 2, 3, 3, 5))))
    unit = random.choice(("ns", "ns", "ns", "ns", "us", "ms"))
    step_count = random.choice((5, 60, 500, 5_000, 5_000, 10**6))
    steps = [
        step
        for step in (1, 251, 10**3, 1_000_003, 10**6, 10**8, 10**9, 60 * 10**9, 3_600 * 10**9)
        if step % NANOSECONDS_PER_UNIT[unit] == 0 and step * step_count <= NANOSECONDS_PER_DAY
    ]
    step = random.choice(steps)
    latest_opening = NANOSECONDS_PER_DAY - step * step_count
    domain = Domain(
        symbols=symbols,
        symbol_weights=[1 / rank**skew for rank in range(1, len(symbols) + 1)],
        days=days,
        time_type=pa.timestamp(unit, random.choice(("UTC", "UTC", None))),
        step_nanoseconds=step,
        step_count=step_count,
        opening_nanoseconds=random.choice((0, min(52_200 * 10**9, latest_opening), latest_opening)),
        time_zones=TIME_ZONES,
        infinite_time_share=0 if unit == "ms" else random.choice((0, 0, 0, 0, 0, 0.01, 0.1)),
    )
    return _move_to_offset_change(random, domain) if random.random() < 0.25 else domain


def _move_to_offset_change(random: Random, domain: Domain) -> Domain:
    """Spreads the times over the whole days around a change of the session's offset."""
    time_zone, day = random.choice(OFFSET_CHANGES)
    step_count = random.choice((24, 96, 1_440))
    return replace(
        domain,
        days=range(day - 1, day + 2),
        time_zones=(time_zone,),
        step_nanoseconds=NANOSECONDS_PER_DAY // step_count,
        step_count=step_count,
        opening_nanoseconds=0,
    )


def draw_table(random: Random, domain: Domain, row_count: int) -> pa.Table:
    """`id` is unique. `id` and `date` have no NULLs. Floats are multiples of 1/8, so that their sums are exact."""
    rows = range(row_count)

    def create_column(values: Sequence[Any], data_type: pa.DataType, null_shares: Sequence[float] = ()) -> pa.Array:
        null_share = random.choice(null_shares or (0, 0, 0, 0, 0.02, 0.02, 0.1, 0.1, 0.5, 0.97))
        return pa.array([None if random.random() < null_share else value for value in values], data_type)

    days = random.choices(domain.days, k=row_count)
    # Some symbols are absent from some days, so that an ASOF match can be days old.
    weights = {
        day: [weight * random.choice((1, 1, 1, 1e-9)) for weight in domain.symbol_weights] for day in domain.days
    }
    symbols = [random.choices(domain.symbols, weights[day])[0] for day in days]
    time_type = (
        domain.time_type if random.random() < 0.9 else pa.timestamp(random.choice(("ns", "us")), domain.time_type.tz)
    )
    times = [domain.draw_time(random, day) // NANOSECONDS_PER_UNIT[time_type.unit] for day in days]
    times = [random.choice(INFINITE_TIMES) if random.random() < domain.infinite_time_share else time for time in times]

    account_type = random.choice(INTEGER_TYPES)
    first_account = random.choice((0, -3)) if pa.types.is_signed_integer(account_type) else 0
    account_count = random.choice((2, 8, 8, 30))
    precision, scale = random.choice(DECIMAL_TYPES)
    price_limit = random.choice((20, 10**4, 10 ** (scale + 2)))
    size_limit = random.choice((4, 100, 5_000))
    special_share = random.choice((0, 0, 0.01, 0.05, 0.3))
    ratios = [
        random.choice(SPECIAL_FLOATS) if random.random() < special_share else random.randint(-40, 200) / 8 for _ in rows
    ]
    wide_values = (0, 1, -1, 2**31, -(2**31) - 1, 2**53 + 1, 2**63 - 1, -(2**63) + 1, 2**32, 2**56)
    return pa.table(
        {
            "id": pa.array(random.sample(rows, row_count), pa.int64()),
            "ts": create_column(times, time_type, (0, 0, 0, 0, 0.01, 0.1)),
            "symbol": create_column(symbols, pa.string(), (0, 0, 0, 0.01, 0.1)),
            "venue": create_column(random.choices(VENUES[: random.randint(1, 6)], k=row_count), pa.string()),
            "account": create_column([first_account + random.randrange(account_count) for _ in rows], account_type),
            "price": create_column(
                [Decimal(random.randint(-price_limit // 10, price_limit)).scaleb(-scale) for _ in rows],
                pa.decimal128(precision, scale),
            ),
            "size": create_column(
                [random.randint(-size_limit // 4, size_limit) for _ in rows], random.choice((pa.int32(), pa.int64()))
            ),
            "ratio": create_column(ratios, random.choice((pa.float64(), pa.float64(), pa.float32()))),
            "is_buy": create_column([random.random() < 0.6 for _ in rows], pa.bool_()),
            "note": create_column(random.choices(SYMBOLS, k=row_count), pa.string()),
            "token": create_column(
                [random.choice(wide_values) if random.random() < 0.5 else random.getrandbits(62) for _ in rows],
                pa.int64(),
            ),
            "levels": create_column(
                [random.choices((None, -1, 0, 1, 2, 7), k=random.choice((0, 1, 1, 2, 3))) for _ in rows],
                pa.list_(random.choice((pa.int32(), pa.int64()))),
            ),
            "origin": create_column(
                [{"n": random.choice((None, 0, 1, 2)), "s": random.choice((None, *VENUES))} for _ in rows],
                pa.struct({"n": random.choice((pa.int32(), pa.int64())), "s": pa.string()}),
            ),
            "date": pa.array(days, pa.date32()),
        }
    )


def draw_tables(random: Random, domain: Domain) -> dict[str, pa.Table]:
    return {name: draw_table(random, domain, random.choice(row_counts)) for name, row_counts in ROW_COUNTS.items()}
