"""The options of a statement."""

from collections.abc import Mapping
from dataclasses import dataclass, replace
from typing import Any, SupportsFloat, TypedDict, get_type_hints


class QueryOptions(TypedDict, total=False):
    """Keyword arguments of `connect`, where they set defaults, and of the methods that take SQL.

    `None` is the same as omitting the argument.
    """

    dataset_version: int | None
    """The version to read. The default is the latest."""
    workers: int | None
    """The width of the widest stages. By default each stage is sized from its work."""
    exchange_levels: int | None
    """The levels of every exchange, 1 to 3. By default they are chosen by cost."""
    timeout: float | None
    """Seconds after which the query fails. The default is 60."""
    max_cost: float | None
    """Dollars above which the query is refused or stopped. The default is COLDQ_MAX_COST, or 5."""
    time_zone: str | None
    """An IANA time zone name. The default is COLDQ_TIME_ZONE, or UTC."""
    timeline: bool
    """Records every attempt, for `Result.write_timeline`."""


@dataclass(frozen=True)
class Settings:
    """`QueryOptions` with every key present. `None` selects the client library's default."""

    dataset_version: int | None = None
    workers: int | None = None
    exchange_levels: int | None = None
    timeout: float | None = None
    max_cost: float | None = None
    time_zone: str | None = None
    timeline: bool = False
    has_own_time_zone: bool = False
    """True if `time_zone` was given for one statement, and so overrides an earlier `SET TimeZone`."""

    def apply_options(self, options: QueryOptions) -> "Settings":
        """Returns a copy with those `options` that are not `None`. An unknown name or a wrong type is a `TypeError`."""
        for name, value in options.items():
            if name not in OPTION_TYPES:
                raise TypeError(f"there is no option {name!r}; the options are {', '.join(OPTION_TYPES)}")
            if OPTION_TYPES[name] == float | None and not isinstance(value, SupportsFloat | None):
                raise TypeError(f"{name}={value!r} is not a number; timeout is in seconds and max_cost in dollars")
        values: dict[str, Any] = {name: value for name, value in options.items() if value is not None}
        return replace(self, **values)


OPTION_TYPES = get_type_hints(QueryOptions)
OPTION_PARSERS = {"dataset_version": int, "workers": int, "exchange_levels": int, "timeout": float, "max_cost": float}


def create_catalog_url(bucket: str | None, path: str) -> str | None:
    """Converts the host and the path of a `coldq://` URL. `None` selects COLDQ_URL."""
    if bucket:
        return f"s3://{bucket}/{path.removeprefix('/')}"
    if path.strip("/"):
        raise ValueError(f"the URL has a path but no bucket; write coldq://{path.lstrip('/')}, with two slashes")
    return None


def parse_url_options(options: Mapping[str, Any]) -> dict[str, Any]:
    """Converts the text of a URL's query string to arguments of `connect`."""
    return {
        name: OPTION_PARSERS.get(name, str)(value) if isinstance(value, str) else value
        for name, value in options.items()
    }
