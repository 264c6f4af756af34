"""Gives the variables that `Var.fix` has set the tolerances of the option `fix`.

Pyomo's writer moves their terms to the side of a row. What remains can be a row of integer
variables, which has no tolerance.
"""

from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from typing import Any

from pyomo.core import Constraint, Objective, Var, polynomial_degree
from pyomo.core.expr import SumExpression, identify_variables

INFINITY = 1e20
INTEGRALITY_TOLERANCE = 1e-5


def has_finite_value(variable: Any) -> bool:
    return variable.value is not None and abs(variable.value) < INFINITY


def get_fixed_value(variable: Any) -> float:
    value = float(variable.value)
    is_integer = variable.is_integer() and abs(value - round(value)) <= INTEGRALITY_TOLERANCE
    return float(round(value)) if is_integer else value


@contextmanager
def keep_fixed_terms(model: Any) -> Iterator[None]:
    """Temporarily round fixed integers, and unfix continuous variables with only linear terms."""
    with ExitStack() as stack:
        unfixed_ids = set()
        for variable in model.component_data_objects(Var):
            if not (variable.fixed and has_finite_value(variable)):
                continue
            if variable.is_continuous():
                stack.callback(variable.fix)
                variable.unfix()
                unfixed_ids.add(id(variable))
            elif (value := get_fixed_value(variable)) != variable.value:
                stack.callback(variable.set_value, variable.value, skip_validation=True)
                variable.set_value(value, skip_validation=True)
        if unfixed_ids:
            for objective in model.component_data_objects(Objective, active=True):
                fix_nonlinear_terms(objective.expr, unfixed_ids)
            for constraint in model.component_data_objects(Constraint, active=True):
                fix_constraint_terms(constraint.expr, unfixed_ids)
        yield


def fix_constraint_terms(relation: Any, unfixed_ids: set[int]) -> None:
    arguments = getattr(relation, "args", ())
    # The sides of a range must be constant.
    for side in arguments[::2] if len(arguments) == 3 else ():
        fix_variables(side, unfixed_ids)
    for argument in arguments:
        fix_nonlinear_terms(argument, unfixed_ids)


def fix_nonlinear_terms(expression: Any, unfixed_ids: set[int]) -> None:
    if polynomial_degree(expression) in (0, 1):
        return
    for argument in expression.args:
        fix_nonlinear_terms(argument, unfixed_ids)
    # A sum is linear once its terms are, and can be too long to test after each of them.
    for argument in () if isinstance(expression, SumExpression) else expression.args:
        if polynomial_degree(expression) in (0, 1):
            return
        fix_variables(argument, unfixed_ids)


def fix_variables(expression: Any, unfixed_ids: set[int]) -> None:
    for variable in identify_variables(expression):
        if id(variable) in unfixed_ids:
            variable.fix()
