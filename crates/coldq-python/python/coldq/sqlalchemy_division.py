"""Compiles SQLAlchemy's `//`. The engine's own rounds integers toward zero, and does not round other numbers.

`A` and `B` stand for the operands. Whatever its declared type, an operand may be a float, and so NaN or infinite.
"""

import re
from collections.abc import Sequence
from typing import Any

from sqlalchemy import types

INTEGER_QUOTIENT = "(trunc(A // B) - CASE WHEN (A < 0) <> (B < 0) AND trunc(A // B) * B <> A THEN 1 ELSE 0 END)"
# `%` and `*` are exact for decimals, so the second term is the error of the first.
DECIMAL_QUOTIENT = (
    "CAST(A / B AS HUGEINT) + CAST((A - A % B - CAST(A / B AS HUGEINT) * B) / B AS HUGEINT)"
    " - CASE WHEN (A < 0) <> (B < 0) AND A % B <> 0 THEN 1 ELSE 0 END"
)
# A lambda cannot call `error`, so this is a cast that fails.
ROUNDING_ERROR = "CAST('a DOUBLE would round the quotient above 2^53 of the decimal ' || A AS INTEGER)"


def choose_template(operand_types: Sequence[types.TypeEngine[Any]]) -> str:
    """As for `/`, the quotient of decimals is a `DOUBLE`, which is infinite for a divisor of 0."""
    if all(isinstance(operand_type, types.Integer) for operand_type in operand_types):
        return INTEGER_QUOTIENT
    is_decimal = any(isinstance(operand_type, types.Numeric) for operand_type in operand_types)
    return (
        f"CASE WHEN abs(A / B) < {2**53} AND isfinite(B) THEN {DECIMAL_QUOTIENT}"
        f" WHEN B <> 0 AND starts_with(typeof(A % NULLIF(B, 0)), 'DECIMAL') THEN {ROUNDING_ERROR}"
        f" ELSE {'FLOOR(A / B)' if is_decimal else INTEGER_QUOTIENT} END"
    )


def compile_floor_division(dividend: str, divisor: str, operand_types: Sequence[types.TypeEngine[Any]]) -> str:
    """A call may be `random()`, also inside a macro, so a lambda's parameter binds such operands once."""

    def substitute_operands(operands: dict[str, str]) -> str:
        return re.sub(r"\b[AB]\b", lambda match: f"({operands[match[0]]})", choose_template(operand_types))

    if not re.search(r'[\w"]\s*\(', f"{dividend}, {divisor}"):
        return substitute_operands({"A": dividend, "B": divisor})
    body = substitute_operands({"A": "_operands.a", "B": "_operands.b"})
    return f"list_transform([{{'a': {dividend}, 'b': {divisor}}}], lambda _operands: {body})[1]"
