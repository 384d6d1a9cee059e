"""Runs statements through Trino's HTTP client protocol."""

import json
import time
from collections.abc import Mapping
from dataclasses import dataclass, field
from typing import Any
from urllib.request import ProxyHandler, Request, build_opener

import pyarrow as pa

ARROW_TYPES = {
    "bigint": pa.int64(),
    "integer": pa.int32(),
    "double": pa.float64(),
    "boolean": pa.bool_(),
    "varchar": pa.string(),
    "date": pa.date32(),
    "timestamp with time zone": pa.timestamp("ns", "UTC"),
}


class TrinoError(RuntimeError):
    def __init__(self, error: Mapping[str, Any]) -> None:
        super().__init__(f"{error['errorName']}: {error['message']}")
        self.is_timeout = error["errorName"] == "EXCEEDED_TIME_LIMIT"


@dataclass(frozen=True)
class TrinoResult:
    query_id: str
    table: pa.Table
    elapsed_seconds: float
    """Until the last response has arrived, without the conversion to Arrow."""
    cpu_seconds: float


@dataclass(frozen=True)
class TrinoClient:
    url: str
    session_properties: Mapping[str, str] = field(default_factory=dict)

    def run_statement(self, sql: str, schema: str, timeout_seconds: int) -> TrinoResult:
        properties = {**self.session_properties, "query_max_run_time": f"{timeout_seconds}s"}
        headers = {
            "X-Trino-User": "benchmark",
            "X-Trino-Catalog": "hive",
            "X-Trino-Schema": schema,
            "X-Trino-Time-Zone": "UTC",
            # Without it, timestamps are rounded to milliseconds.
            "X-Trino-Client-Capabilities": "PARAMETRIC_DATETIME",
            "X-Trino-Session": ",".join(f"{name}={value}" for name, value in properties.items()),
        }
        opener, rows, start = build_opener(ProxyHandler({})), [], time.monotonic()
        request = Request(f"{self.url}/v1/statement", sql.strip().removesuffix(";").encode(), headers)
        while True:
            with opener.open(request, timeout=timeout_seconds + 60) as response:
                page = json.load(response)
            if "error" in page:
                raise TrinoError(page["error"])
            rows += page.get("data", [])
            if "nextUri" not in page:
                break
            request = Request(f"{page['nextUri']}?targetResultSize=16MB", headers=headers)
        elapsed_seconds = time.monotonic() - start
        columns = page.get("columns", [])
        arrays = [convert_column([row[index] for row in rows], column) for index, column in enumerate(columns)]
        table = pa.table(arrays, names=[column["name"] for column in columns])
        return TrinoResult(page["id"], table, elapsed_seconds, page["stats"]["cpuTimeMillis"] / 1000)


def convert_column(values: list[Any], column: Mapping[str, Any]) -> pa.Array:
    """Decimals, dates and timestamps arrive as text."""
    signature = column["typeSignature"]
    if signature["rawType"] == "decimal":
        return pa.array(values, pa.string()).cast(pa.decimal128(*(item["value"] for item in signature["arguments"])))
    if signature["rawType"] == "timestamp with time zone":
        values = [value and value.replace(" UTC", "Z") for value in values]
    return pa.array(values).cast(ARROW_TYPES[signature["rawType"]])
