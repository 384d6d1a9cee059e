"""Finds the calls of pandas, which tells a connection nothing about them."""

import inspect
from collections.abc import Iterator
from types import FrameType


def iterate_pandas_stack_frames() -> Iterator[FrameType]:
    stack_frame = inspect.currentframe()
    while stack_frame is not None:
        if stack_frame.f_globals.get("__name__") == "pandas.io.sql":
            yield stack_frame
        stack_frame = stack_frame.f_back
