"""Drops the quotes that an ASOF join cannot match, so that DuckDB can join an active symbol's day in a few gigabytes.

A quote can only be the match of a time from its predecessor's to its successor's, in either direction and with or
without equality. There is one trade for 20 quotes, so most quotes have no such time.
"""

from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray
from pyarrow import parquet

NANOSECONDS_PER_SECOND = 1_000_000_000
Integers = NDArray[np.int64]


def group_times(table: pa.Table, key_names: list[str]) -> Iterator[tuple[Any, Integers, Integers]]:
    """Yields each group's key, row indexes and times in Unix nanoseconds, in the table's order."""
    times = table["ts"].cast(pa.int64()).to_numpy()
    indexed = table.select(key_names).append_column("index", pa.array(np.arange(len(table))))
    groups = indexed.group_by(key_names, use_threads=False).aggregate([("index", "list")])
    for key, index_list in zip(groups.select(key_names).to_pylist(), groups["index_list"], strict=True):
        indexes = index_list.values.to_numpy()
        yield tuple(key.values()), indexes, times[indexes]


def prune_quotes(
    tables: Mapping[str, Path], output_directory: Path, key_names: list[str], probe_offsets_ms: Sequence[int]
) -> None:
    """Keeps the quotes that can match a whole second, or a trade with equal keys at one of the offsets.

    Each file of quotes must be in time order within a key.
    """
    offsets_ns = np.array(probe_offsets_ms, np.int64) * 1_000_000
    trades = parquet.read_table(tables["trades"], columns=[*key_names, "ts"])
    probe_times = {
        key: np.sort(np.add.outer(offsets_ns, times), None) for key, _, times in group_times(trades, key_names)
    }
    for path in tables["quotes"].rglob("*.parquet"):
        output_path, file = output_directory / path.relative_to(tables["quotes"]), parquet.ParquetFile(path)
        output_path.parent.mkdir(parents=True, exist_ok=True)
        with parquet.ParquetWriter(output_path, file.schema_arrow) as writer:
            for quotes in map(file.read_row_group, range(file.num_row_groups)):
                # The first and the last quote of a group stay, because their neighbors are unknown.
                is_kept = np.ones(len(quotes), bool)
                for key, indexes, times in group_times(quotes, key_names):
                    probes, earliest, latest = probe_times.get(key, offsets_ns[:0]), times[:-2], times[2:]
                    has_probe = probes.searchsorted(earliest, "left") < probes.searchsorted(latest, "right")
                    is_kept[indexes[1:-1]] = has_probe | (latest - latest % NANOSECONDS_PER_SECOND >= earliest)
                writer.write_table(quotes.filter(is_kept))
