"""What the digits of a decimal number say about its rounding."""

from collections.abc import Iterable
from enum import IntEnum

from gmpy2 import mpq

from oracle.model import Rational


class Digits(IntEnum):
    """Ordered by allowance."""

    SHORT = 0  # At most 5 decimals.
    LONG = 1  # Over 10 decimals.
    ROUNDED = 2  # 6 to 10 decimals.


def has_more_decimals(number: Rational, decimal_count: int) -> bool:
    return bool(10**decimal_count % number.denominator)


def classify_numbers(numbers: Iterable[Rational]) -> Digits:
    inexact_numbers = [number for number in numbers if has_more_decimals(number, 5)]
    if not all(has_more_decimals(number, 10) for number in inexact_numbers):
        return Digits.ROUNDED
    return Digits.LONG if inexact_numbers else Digits.SHORT


def is_margin(number: Rational) -> bool:
    """Returns whether `number` is exactly 1e-6 from a number with at most 4 decimals."""
    return number * 10**6 % 100 in (1, 99)


def compute_relative_error(number: Rational) -> Rational:
    """Returns half a unit of the last digit, relative to a `number` with 1 to 5 decimals, or 0."""
    decimal_count = sum(has_more_decimals(number, count) for count in range(6))
    return 1 / (2 * abs(number) * 10**decimal_count) if 1 <= decimal_count <= 5 else mpq(0)
