"""Gives the variables that `Var.fix` has set the tolerances of the option `fix`.

Pyomo's writer moves their terms to the side of a row. What remains can be a row of integer
variables, which has no tolerance.
"""

from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from typing import Any

from pyomo.core import Var, is_fixed, value
from pyomo.core.expr import NegationExpression, SumExpression, identify_variables

INFINITY = 1e20
INTEGRALITY_TOLERANCE = 1e-5
# Below the margin of a strict inequality, which is 1e-6.
SIDE_TOLERANCE = 9e-7
RELATIVE_ERROR = 1e-15
MAX_ROUNDING_ERROR = 0.01
EXACT_STEP = 0.125


def has_finite_value(variable: Any) -> bool:
    return variable.value is not None and abs(variable.value) < INFINITY


def get_fixed_value(variable: Any) -> float:
    number = float(variable.value)
    is_integer = variable.is_integer() and abs(number - round(number)) <= INTEGRALITY_TOLERANCE
    return float(round(number)) if is_integer else number


@contextmanager
def round_fixed_integers(model: Any) -> Iterator[None]:
    with ExitStack() as stack:
        for variable in model.component_data_objects(Var):
            if not (variable.fixed and has_finite_value(variable)):
                continue
            if (rounded := get_fixed_value(variable)) != variable.value:
                stack.callback(variable.set_value, variable.value, skip_validation=True)
                variable.set_value(rounded, skip_validation=True)
        yield


def round_side(constraint: Any, side: float) -> float:
    """Return the integer that `side` denotes, if all continuous variables of its row are fixed."""
    distance = abs(side - round(side))
    if not 0 < distance < MAX_ROUNDING_ERROR:
        return side
    parts = [
        part for part in (constraint.lower, constraint.body, constraint.upper) if part is not None
    ]
    variables = [item for part in parts for item in identify_variables(part)]
    if {item.fixed for item in variables if item.is_continuous()} != {True}:
        return side
    tolerance = max(SIDE_TOLERANCE, RELATIVE_ERROR * compute_inexact_magnitude(parts))
    return round(side) if distance < tolerance else side


def compute_inexact_magnitude(expressions: list[Any]) -> float:
    """Sum the magnitudes of the fixed terms, except for exact ones such as an epoch time."""
    stack, magnitude = list(expressions), 0.0
    while stack:
        term = stack.pop()
        if isinstance(term, SumExpression | NegationExpression) or not is_fixed(term):
            stack.extend(getattr(term, "args", ()))
        elif hasattr(term, "expr"):
            stack.append(term.expr)
        elif (number := float(value(term))) % EXACT_STEP:
            magnitude += abs(number)
    return magnitude
