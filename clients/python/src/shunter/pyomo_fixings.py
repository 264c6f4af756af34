"""Gives the integer variables that `Var.fix` has set the tolerance of the option `fix`."""

import threading
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from typing import Any

from pyomo.core import Constraint, Objective
from pyomo.core.expr import identify_variables

INFINITY = 1e20
INTEGRALITY_TOLERANCE = 1e-5
# The models of concurrent solves can share a fixed variable.
ROUNDING_LOCK = threading.Lock()


def has_finite_value(variable: Any) -> bool:
    return variable.value is not None and abs(variable.value) < INFINITY


def get_fixed_value(variable: Any) -> float:
    number = float(variable.value)
    is_integer = variable.is_integer() and abs(number - round(number)) <= INTEGRALITY_TOLERANCE
    return float(round(number)) if is_integer else number


def iterate_used_variables(model: Any) -> Iterator[Any]:
    """Yield the variables in the expressions of `model`, whichever block or model declares them."""
    for ctype in (Objective, Constraint):
        for component in model.component_data_objects(ctype, active=True):
            yield from identify_variables(component.expr)


@contextmanager
def round_fixed_integers(model: Any) -> Iterator[None]:
    with ROUNDING_LOCK, ExitStack() as stack:
        for variable in iterate_used_variables(model):
            if not (variable.fixed and has_finite_value(variable)):
                continue
            if (rounded := get_fixed_value(variable)) != variable.value:
                stack.callback(variable.set_value, variable.value, skip_validation=True)
                variable.set_value(rounded, skip_validation=True)
        yield
