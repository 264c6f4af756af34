"""Gives the integer variables that `Var.fix` has set the tolerance of the option `fix`."""

from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from typing import Any

from pyomo.core import Var

INFINITY = 1e20
INTEGRALITY_TOLERANCE = 1e-5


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
