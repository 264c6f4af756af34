"""The rows by which PuLP's `sequentialSolve` keeps an objective at its optimum.

PuLP takes their side from a binary sum over the solution. From about 1e8 on, its rounding error
exceeds every allowance, and can exclude that solution and all others.
"""

import math
import re
from fractions import Fraction

import pulp

ROW_NAME = re.compile(r"Sequence_Objective_\d+")
# Relative to the terms. A solution that violates the row by more does so by the user's tolerances.
MAX_RELATIVE_ERROR = 1e-12
# Continuous values meet their rows only within 1e-15 of the terms, and so can pass the optimum.
RELATIVE_MARGIN = 1e-14
# The allowance of a computed side covers a smaller error.
MIN_ERROR = 1e-8


def convert_to_decimal(number: float) -> Fraction:
    return Fraction(repr(float(number)))


def find_objective_limit(name: str, row: pulp.LpConstraint) -> float | None:
    """Return a side that admits the current values, if rounding may have cut them off in `row`."""
    if not ROW_NAME.fullmatch(name) or row.sense == pulp.LpConstraintEQ:
        return None
    if any(variable.varValue is None for variable, _ in row.items()):
        return None
    direction = 1 if row.sense == pulp.LpConstraintLE else -1
    activity, magnitude, margin = Fraction(), abs(float(row.constant)), 0.0
    for variable, coefficient in row.items():
        term = convert_to_decimal(coefficient) * convert_to_decimal(variable.varValue)
        activity, magnitude = activity + direction * term, magnitude + abs(term)
        margin += RELATIVE_MARGIN * abs(term) * (variable.cat == pulp.LpContinuous)
    limit = activity + Fraction(margin)
    error = limit + direction * convert_to_decimal(row.constant)
    if not MIN_ERROR <= error <= MAX_RELATIVE_ERROR * magnitude:
        return None
    side = float(limit)
    if convert_to_decimal(side) < limit:
        side = math.nextafter(side, math.inf)
    return direction * side
