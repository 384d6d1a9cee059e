"""The queries over months and years, and their parameters. queries/long_span_held_out/README.md has the format."""

from collections.abc import Sequence
from datetime import date
from random import Random

from benchmarks.queries import Query
from benchmarks.workload import draw_parameters

OPEN_CLASS = "long_span"
LARGE_CLASS = "long_span_large"
ALL_CLASSES = (OPEN_CLASS, "long_span_held_out", LARGE_CLASS)
SPAN_DAY_COUNTS = {"month": 21, "quarter": 63, "half_year": 126, "year": 252}
UNIVERSE_SIZES = (3, 50, 500)
LIQUID_SYMBOL_COUNT = 3000
EVENT_COUNT = 3000


def bind_query(query: Query, seed: int, days: Sequence[date], symbols: Sequence[str]) -> Query:
    """`symbols` starts with the most active."""
    generator, liquid_symbols = Random(f"{seed}/{query.name}"), symbols[:LIQUID_SYMBOL_COUNT]
    parameters = draw_parameters(generator, days, symbols) | {"first_day": str(days[0]), "last_day": str(days[-1])}
    for span, day_count in SPAN_DAY_COUNTS.items():
        parameters[f"{span}_start"] = str(days[-day_count:][0])
    for size in UNIVERSE_SIZES:
        universe = generator.sample(liquid_symbols, min(size, len(liquid_symbols)))
        parameters[f"universe_{size}"] = ", ".join(map(repr, universe))
    parameters["events"] = draw_events(generator, days[-SPAN_DAY_COUNTS["year"] :], liquid_symbols)
    return query.bind(parameters)


def draw_events(generator: Random, days: Sequence[date], symbols: Sequence[str]) -> str:
    """Returns a subquery. The session includes 15:00 to 20:00 UTC both with and without daylight saving time."""
    rows: set[str] = set()
    while len(rows) < EVENT_COUNT:
        day, time = generator.choice(days), f"{generator.randrange(15, 20)}:{generator.randrange(60):02}:00"
        rows.add(f"('{generator.choice(symbols)}', DATE '{day}', TIMESTAMPTZ '{day} {time}+00')")
    return f"(FROM (VALUES {', '.join(sorted(rows))}) AS events(symbol, date, ts))"
