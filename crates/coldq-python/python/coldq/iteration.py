"""Keeps a failed iterator from reporting a normal end."""

from collections.abc import Iterable, Iterator
from itertools import chain
from typing import Any, TypeVar

from coldq.errors import OperationalError

Item = TypeVar("Item")


def create_interruption_error() -> OperationalError:
    return OperationalError(
        "an earlier exception interrupted these rows, and some were not returned; read the result again"
    )


def require_complete_iteration(items: Iterable[Item]) -> Iterator[Item]:
    """Yields `items`. After any exception, KeyboardInterrupt included, every further `next` raises an error."""
    is_complete = False

    def iterate_items() -> Iterator[Item]:
        nonlocal is_complete
        yield from items
        is_complete = True

    def check_is_complete() -> Any:
        if not is_complete:
            raise create_interruption_error()

    # An exception ends a generator, but neither `chain` nor the iterator of a function.
    return chain(iterate_items(), iter(check_is_complete, None))
