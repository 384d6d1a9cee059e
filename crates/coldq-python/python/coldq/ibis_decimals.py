"""Gives decimal literals an exact type, and recognizes those that Ibis rounds while it builds an expression."""

from decimal import Decimal
from typing import Any

import ibis
import ibis.expr.datatypes as dt
from ibis.common import numeric
from ibis.common.exceptions import IbisInputError

MAX_DECIMAL_PRECISION = 38


class RoundedDecimal(Decimal):
    """The value that Ibis has made of a longer one. Other backends use it like any `Decimal`."""


def normalize_decimal(value: Any, precision: int | None = None, scale: int | None = None) -> Decimal:
    """Is Ibis's function, except that a value that it rounds without a declared precision is a `RoundedDecimal`."""
    normalized: Decimal = numeric.normalize_decimal(value, precision=precision, scale=scale)
    is_changed = isinstance(value, Decimal | int | str) and normalized.is_finite() and normalized != Decimal(value)
    is_rounded = precision is None and (is_changed or isinstance(value, RoundedDecimal))
    return RoundedDecimal(normalized) if is_rounded else normalized


def install_decimal_normalization() -> None:
    """Ibis has no extension point before a literal is rounded, so this replaces the function in its caller."""
    ibis.expr.datatypes.value.normalize_decimal = normalize_decimal


def choose_decimal_type(value: Decimal) -> dt.Decimal:
    """Returns the default, `DECIMAL(18, 3)`, widened until it holds the finite `value`.

    A larger scale gets a precision of at least 19, because the product of two narrower decimals has at most 18 digits.
    """
    integer_digits, _, fraction_digits = f"{value.copy_abs():f}".partition(".")
    integer_count, fraction_count = len(integer_digits.lstrip("0")), len(fraction_digits.rstrip("0"))
    if isinstance(value, RoundedDecimal) or integer_count + fraction_count > MAX_DECIMAL_PRECISION:
        raise IbisInputError(f"the literal {value} has more than {MAX_DECIMAL_PRECISION} digits; quantize it")
    scale = max(fraction_count, min(3, MAX_DECIMAL_PRECISION - integer_count))
    return dt.Decimal(max(19 if scale > 3 else 18, integer_count + scale), scale)
