"""Gives the integer variables that `Var.fix` has set the tolerance of the option `fix`."""

import threading
from collections.abc import Iterable, Iterator
from contextlib import ExitStack, contextmanager
from typing import Any

from pyomo.common.numeric_types import native_types
from pyomo.core import Constraint, Objective
from pyomo.core.expr import MonomialTermExpression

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


def iterate_variables(expressions: Iterable[Any]) -> Iterator[Any]:
    """Yield each occurrence of a variable, but expand a named expression only once.

    Pyomo's `identify_variables` has one global visitor, which an exception leaves unusable.
    """
    # The values keep the ids from being reused.
    named_expressions: dict[int, Any] = {}
    for expression in expressions:
        stack = [expression]
        while stack:
            node = stack.pop()
            if type(node) is MonomialTermExpression and type(node.args[0]) in native_types:
                yield node.args[1]
            elif not hasattr(node, "is_expression_type") or id(node) in named_expressions:
                continue
            elif node.is_expression_type():
                if node.is_named_expression_type():
                    named_expressions[id(node)] = node
                stack.extend(node.args)
            elif node.is_variable_type():
                yield node


def iterate_expressions(model: Any) -> Iterator[Any]:
    """Their variables can belong to another block or model."""
    for objective in model.component_data_objects(Objective, active=True):
        yield objective.expr
    for constraint in model.component_data_objects(Constraint, active=True):
        yield from constraint.to_bounded_expression()


@contextmanager
def round_fixed_integers(model: Any) -> Iterator[None]:
    with ROUNDING_LOCK, ExitStack() as stack:
        for variable in iterate_variables(iterate_expressions(model)):
            if not (variable.fixed and has_finite_value(variable)):
                continue
            if (rounded := get_fixed_value(variable)) != variable.value:
                stack.callback(variable.set_value, variable.value, skip_validation=True)
                variable.set_value(rounded, skip_validation=True)
        yield
