"""Computes the footers of a day's sorted files without generating their rows.

Schemas, symbol shares and column sizes follow `coldq generate`. Only the bounds of symbols and times differ between row
groups. Page indexes have a location but no contents. Integer keys are the field IDs of the Parquet format.
"""

import struct
from bisect import bisect_left, bisect_right
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from datetime import date, datetime, time
from itertools import accumulate
from zoneinfo import ZoneInfo

from benchmarks.archive.thrift import (
    Value,
    encode_binary,
    encode_bool,
    encode_i32,
    encode_i64,
    encode_list,
    encode_struct,
)

TOP_SYMBOL_FRACTION = 0.02
SESSION_NS = 390 * 60 * 10**9
PAGE_INDEX_BYTES = 1000
TIME_PLACEHOLDER = b"<<time>>"
EMPTY = encode_struct({})
INTEGER, BIGINT = {1: encode_i32(1)}, {1: encode_i32(2)}
TEXT = {1: encode_i32(6), 6: encode_i32(0)}
PRICE = BIGINT | {6: encode_i32(5), 7: encode_i32(4), 8: encode_i32(12)}
TIMESTAMP = BIGINT | {10: encode_struct({8: encode_struct({1: encode_bool(True), 2: encode_struct({3: EMPTY})})})}


@dataclass(frozen=True)
class Column:
    name: str
    type_fields: Mapping[int, Value]
    bytes_per_row: float
    bounds: tuple[bytes, bytes] = (TIME_PLACEHOLDER, TIME_PLACEHOLDER)
    distinct_count: int = 0
    null_fraction: float = 0.0


def pack_bounds(format_text: str, minimum: int, maximum: int) -> tuple[bytes, bytes]:
    return struct.pack(format_text, minimum), struct.pack(format_text, maximum)


PRICE_BOUNDS, SIZE_BOUNDS = pack_bounds("<q", 17_500, 6_500_000), pack_bounds("<i", 1, 2000)
COLUMNS = {
    "quotes": [
        Column("ts", TIMESTAMP, 2.965),
        Column("symbol", TEXT, 0.002),
        Column("venue", TEXT, 0.307, (b"ARCX", b"XNYS"), 8),
        Column("bid", PRICE, 0.490, PRICE_BOUNDS),
        Column("ask", PRICE, 0.488, PRICE_BOUNDS),
        Column("bid_size", INTEGER, 0.467, SIZE_BOUNDS),
        Column("ask_size", INTEGER, 0.467, SIZE_BOUNDS),
        Column("condition", TEXT, 0.037, (b"H", b"R"), 3),
        Column("venue_ts", TIMESTAMP, 3.199),
    ],
    "trades": [
        Column("ts", TIMESTAMP, 4.107),
        Column("symbol", TEXT, 0.004),
        Column("venue", TEXT, 0.369, (b"ARCX", b"XNYS"), 8),
        Column("price", PRICE, 1.307, PRICE_BOUNDS),
        Column("size", INTEGER, 0.942, SIZE_BOUNDS),
        Column("condition", TEXT, 0.244, (b"F", b"Z"), 4, null_fraction=0.5),
        Column("trade_id", BIGINT, 1.633, pack_bounds("<q", 0, 1 << 62)),
        Column("venue_ts", TIMESTAMP, 4.113),
    ],
}


@dataclass(frozen=True)
class FooterTemplate:
    """The end of a file, which is the same on all days except for its times."""

    file_size: int
    parts: list[bytes]
    """A time follows each but the last."""
    offsets_ns: list[int]
    """Those times, from the session's start."""

    def encode_footer(self, day: date) -> bytes:
        start_ns = int(datetime.combine(day, time(9, 30), ZoneInfo("America/New_York")).timestamp()) * 10**9
        times = [struct.pack("<q", start_ns + offset_ns) for offset_ns in self.offsets_ns]
        return b"".join(part + value for part, value in zip(self.parts, [*times, b""], strict=True))


class SortedDay:
    """Locates the symbols in a day's rows. Positions are fractions of the row count."""

    def __init__(self, tickers: Sequence[str]) -> None:
        """`tickers` starts with the most active."""
        weights = [(rank + 10) ** -1.25 for rank in range(1, len(tickers))]
        scale = (1 - TOP_SYMBOL_FRACTION) / sum(weights)
        shares = sorted(zip(tickers, [TOP_SYMBOL_FRACTION, *(weight * scale for weight in weights)], strict=True))
        self.symbols = [ticker.encode() for ticker, _ in shares]
        self.starts = [0.0, *accumulate(share for _, share in shares[:-1]), 1.0]

    def describe_rows(self, start: float, end: float) -> tuple[list[bytes], list[int]]:
        """Returns the symbols between two positions, and the bounds of their times from the session's start."""
        first_index, end_index = bisect_right(self.starts, start) - 1, bisect_left(self.starts, end)
        symbols, (low, high) = self.symbols[first_index:end_index], self.starts[first_index : first_index + 2]
        fractions = [(position - low) / (high - low) for position in (start, end)] if len(symbols) == 1 else [0, 1]
        return symbols, [round(fraction * SESSION_NS) for fraction in fractions]


def encode_chunk(column: Column, symbols: Sequence[bytes], row_count: int, byte_range: range) -> Value:
    bounds, distinct_count = column.bounds, column.distinct_count
    if column.name == "symbol":
        bounds, distinct_count = (symbols[0], symbols[-1]), len(symbols)
    null_count = int(row_count * column.null_fraction)
    statistics = {3: encode_i64(null_count), 5: encode_binary(bounds[1]), 6: encode_binary(bounds[0])}
    statistics |= {4: encode_i64(distinct_count)} if distinct_count else {}
    metadata = {
        1: column.type_fields[1],
        2: encode_list([encode_i32(0)]),
        3: encode_list([encode_binary(column.name.encode())]),
        4: encode_i32(6),
        5: encode_i64(row_count),
        6: encode_i64(len(byte_range)),
        7: encode_i64(len(byte_range)),
        9: encode_i64(byte_range.start),
        12: encode_struct(statistics),
    }
    page_index = {4: encode_i64(byte_range.stop), 5: encode_i32(PAGE_INDEX_BYTES // 2)}
    page_index |= {6: encode_i64(byte_range.stop + PAGE_INDEX_BYTES // 2), 7: encode_i32(PAGE_INDEX_BYTES // 2)}
    return encode_struct({2: encode_i64(0), 3: encode_struct(metadata)} | page_index)


def encode_file_end(columns: Sequence[Column], row_groups: Sequence[Value], row_count: int) -> bytes:
    schema = [{4: encode_binary(b"schema"), 5: encode_i32(len(columns))}]
    schema += [{**column.type_fields, 3: encode_i32(1), 4: encode_binary(column.name.encode())} for column in columns]
    fields = {1: encode_i32(2), 2: encode_list([*map(encode_struct, schema)]), 3: encode_i64(row_count)}
    fields |= {4: encode_list(row_groups), 7: encode_list([encode_struct({1: EMPTY})] * len(columns))}
    metadata = encode_struct(fields).body
    return metadata + struct.pack("<I", len(metadata)) + b"PAR1"


def create_templates(
    columns: Sequence[Column], day: SortedDay, row_count: int, file_count: int, row_groups_per_file: int
) -> list[FooterTemplate]:
    group_count, templates = file_count * row_groups_per_file, []
    group_row_count = row_count // group_count
    sort_columns = [{1: encode_i32(index), 2: encode_bool(False), 3: encode_bool(False)} for index in (1, 0)]
    common_fields = {3: encode_i64(group_row_count), 4: encode_list([*map(encode_struct, sort_columns)])}
    for first_index in range(0, group_count, row_groups_per_file):
        offset, row_groups, offsets_ns = len(b"PAR1"), [], []
        for index in range(first_index, first_index + row_groups_per_file):
            symbols, time_bounds = day.describe_rows(index / group_count, (index + 1) / group_count)
            group_offset, chunks = offset, []
            for column in columns:
                byte_range = range(offset, offset := offset + round(column.bytes_per_row * group_row_count))
                chunks.append(encode_chunk(column, symbols, group_row_count, byte_range))
                offset += PAGE_INDEX_BYTES
                # The maximum has the lower field ID, so it is encoded first.
                offsets_ns += time_bounds[::-1] if column.type_fields is TIMESTAMP else []
            fields = {1: encode_list(chunks), 2: encode_i64(offset - group_offset)}
            row_groups.append(encode_struct(fields | common_fields))
        file_end = encode_file_end(columns, row_groups, group_row_count * row_groups_per_file)
        templates.append(FooterTemplate(offset + len(file_end), file_end.split(TIME_PLACEHOLDER), offsets_ns))
    return templates
