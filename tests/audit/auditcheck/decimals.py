"""The decimal numbers that the values of a model stand for."""

import math
from fractions import Fraction
from functools import cache

from .model import Row


@cache
def convert_decimal(value: float) -> Fraction:
    return Fraction(str(value))


def scale_row(row: Row) -> tuple[dict[int, int], float, float]:
    """Returns coprime integer coefficients, and the sides that an integer activity has to meet."""
    values = {value: convert_decimal(value) for value in set(row.entries.values())}
    denominator = math.lcm(*(value.denominator for value in values.values()))
    gcd = math.gcd(*(int(value * denominator) for value in values.values()))
    step = Fraction(gcd or 1, denominator)
    integers = {value: int(fraction / step) for value, fraction in values.items()}
    lower, upper = row.lower, row.upper
    return (
        {column: integers[value] for column, value in row.entries.items()},
        math.ceil(convert_decimal(lower) / step) if math.isfinite(lower) else lower,
        math.floor(convert_decimal(upper) / step) if math.isfinite(upper) else upper,
    )
