"""A mixed-integer model with rational numbers."""

from dataclasses import dataclass, field
from typing import Any, TypeAlias

from gmpy2 import mpq

Rational: TypeAlias = Any
Values: TypeAlias = dict[str, Rational]

INFINITY = mpq(10) ** 60  # A finite substitute keeps every basis dual feasible.


@dataclass(frozen=True)
class Column:
    """A semicontinuous column is 0 or within its bounds."""

    lower: Rational = mpq(0)
    upper: Rational = INFINITY
    cost: Rational = mpq(0)
    is_integer: bool = False
    is_semicontinuous: bool = False


@dataclass(frozen=True)
class Row:
    """With an `indicator` (name, value), the row applies only if that column has that value."""

    lower: Rational
    upper: Rational
    terms: Values
    indicator: tuple[str, int] | None = None


@dataclass(frozen=True)
class OrderedSet:
    """At most `width` of the columns `names` are nonzero, and they are adjacent."""

    width: int
    names: list[str]


@dataclass
class Model:
    """A minimization. The file's objective is `sign * (cost + constant)`."""

    columns: dict[str, Column] = field(default_factory=dict)
    rows: dict[str, Row] = field(default_factory=dict)
    ordered_sets: list[OrderedSet] = field(default_factory=list)
    constant: Rational = mpq(0)
    sign: int = 1

    def compute_objective(self, values: Values) -> Rational:
        """Returns the file's objective. An omitted column is 0."""
        cost = sum(self.columns[name].cost * value for name, value in values.items())
        return self.sign * (cost + self.constant)


def parse_finite_number(number: str | float) -> Rational:
    """Returns the binary64 value of `number` if it is an integer, else its shortest decimal."""
    value = float(number)
    return mpq(int(value) if value.is_integer() else repr(value))


def parse_number(number: str | float) -> Rational:
    """Parses a number of a model, in which a magnitude of 1e20 or more is infinite."""
    if abs(float(number)) >= 1e20:
        return INFINITY if float(number) > 0 else -INFINITY
    return parse_finite_number(number)
