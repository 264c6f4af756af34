"""The side of a row whose constants Python, PuLP or Pyomo have combined in binary.

A row of integer variables and coefficients has no allowance, so a rounding error in its side can
exclude the optimum. Known operands are therefore combined in decimal. Each of them may itself be a
rounded result, and a side that this error leaves ambiguous is refused.
"""

import math
from collections.abc import Iterable
from decimal import Context, Decimal
from typing import NamedTuple, Self

from .errors import ShunterError

DECIMAL_CONTEXT = Context(prec=40)
# The solver takes a side within this distance, or within 2 ulps, of an integer as that integer.
SOLVER_SIDE_TOLERANCE = 1e-9
# A larger distance from an integer can be a margin of 1e-7.
MAX_ROUNDED_DISTANCE = 5e-8
# A larger distance is taken as it is.
MAX_ROUNDING_ERROR = 0.01
# A sum of about 100 terms accumulates this many units of error.
ERROR_UNIT_COUNT = 4


class Operand(NamedTuple):
    value: Decimal
    # The error that one rounding of each input can have caused.
    error_unit: float = 0.0

    @classmethod
    def convert_float(cls, number: float) -> Self:
        """The lowest set bit of a sum bounds the ulp of its terms, also after a cancellation."""
        value = Decimal(repr(number))
        if not math.isfinite(number) or value == number:
            return cls(value)
        return cls(value, 1 / number.as_integer_ratio()[1])


def get_solver_tolerance(side: float) -> float:
    return max(SOLVER_SIDE_TOLERANCE, 2 * math.ulp(side))


def is_integer_for_solver(side: float) -> bool:
    return not math.isfinite(side) or abs(side - round(side)) < get_solver_tolerance(side)


def select_side(binary_side: float, decimal_side: Operand) -> float:
    """Return `decimal_side` if it corrects a rounding error that matters to the solver."""
    difference = abs(float(decimal_side.value) - binary_side)
    is_correction = get_solver_tolerance(binary_side) <= difference < MAX_ROUNDING_ERROR
    return float(decimal_side.value) if is_correction else binary_side


def is_within_error(side: float, error_unit: float) -> bool:
    """Return whether rounding errors can explain why `side` is no integer."""
    error = min(ERROR_UNIT_COUNT * error_unit, MAX_ROUNDING_ERROR)
    return not is_integer_for_solver(side) and abs(side - round(side)) <= error


def resolve_integer_side(
    row_name: str, coefficients: Iterable[float], relation: str, side: float, error_unit: float
) -> float:
    """Return the side of a row of integer variables and integer `coefficients`, or raise."""
    if not is_within_error(side, error_unit):
        return side
    integer = round(side)
    is_attainable = integer % (math.gcd(*map(int, coefficients)) or abs(integer) + 1) == 0
    is_admitted = relation == ("<=" if integer < side else ">=")
    if is_admitted or not is_attainable:
        return side
    if abs(side - integer) <= min(2 * error_unit, MAX_ROUNDED_DISTANCE):
        return float(integer)
    raise ShunterError(
        "bad_input",
        f"constraint {row_name} has only integer terms, and its side {side!r} is ambiguous: it is "
        f"within the rounding error of its constants from {integer}; round the side to admit "
        f"{integer}, or move it by 0.5 to exclude {integer}",
    )
