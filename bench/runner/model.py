"""A model in memory, and the check of a solution against it."""

import math
import sys
from dataclasses import dataclass, field

INFINITY_THRESHOLD = 1e20


@dataclass(slots=True)
class Column:
    cost: float = 0.0
    lower: float = 0.0
    upper: float = math.inf
    is_integer: bool = False
    entries: list[tuple[int, float]] = field(default_factory=list)


@dataclass(slots=True)
class Row:
    name: str
    lower: float
    upper: float


@dataclass
class Model:
    is_maximization: bool = False
    constant: float = 0.0
    columns: dict[str, Column] = field(default_factory=dict)
    rows: list[Row] = field(default_factory=list)

    def add_row(self, name: str, lower: float, upper: float) -> int:
        self.rows.append(Row(name, lower, upper))
        return len(self.rows) - 1

    def has_integral_objective(self) -> bool:
        return all(
            column.cost == 0 or (column.is_integer and column.cost.is_integer())
            for column in self.columns.values()
        )

    def compute_objective(self, values: dict[str, float]) -> float:
        terms = [self.columns[name].cost * value for name, value in values.items()]
        return math.fsum([self.constant, *terms])

    def find_violations(self, values: dict[str, float], tolerance: float, exact: bool) -> list[str]:
        """With `exact`, integrality and all-integer rows have no tolerance."""
        violations = [f"unknown column {name}" for name in values if name not in self.columns]
        terms: list[list[float]] = [[] for _ in self.rows]
        is_integer_row = [exact] * len(self.rows)
        for name, column in self.columns.items():
            value = values.get(name, 0.0)
            if not (
                math.isfinite(value)
                and column.lower - tolerance <= value <= column.upper + tolerance
            ):
                return [f"column {name}={value} is outside [{column.lower}, {column.upper}]"]
            if column.is_integer and abs(value - round(value)) > (0 if exact else tolerance):
                violations.append(f"integer column {name}={value}")
            for index, coefficient in column.entries:
                is_integer_term = column.is_integer and coefficient.is_integer()
                if not is_integer_term:
                    is_integer_row[index] = False
                if value:
                    is_exact_term = exact and is_integer_term
                    terms[index].append(
                        int(coefficient) * int(value) if is_exact_term else coefficient * value
                    )
        for row, row_terms, is_integer in zip(self.rows, terms, is_integer_row, strict=True):
            if is_integer:
                activity, slack = sum(row_terms), 0.0
            else:
                # The second term covers the rounding of the products.
                rounding_error = 2 * sys.float_info.epsilon * sum(map(abs, row_terms))
                activity, slack = math.fsum(row_terms), tolerance + rounding_error
            if not row.lower - slack <= activity <= row.upper + slack:
                violations.append(f"row {row.name}={activity} outside [{row.lower}, {row.upper}]")
        return violations


def parse_number(text: str) -> float:
    value = float(text.lower().replace("d", "e"))
    return math.copysign(math.inf, value) if abs(value) >= INFINITY_THRESHOLD else value
