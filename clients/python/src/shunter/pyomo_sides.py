"""Corrects the side of a row, into which Pyomo's writer sums the constants and the fixed terms.

The writer sums in binary. What remains can be a row of integers, which has no tolerance.
"""

import math
from decimal import Context, Decimal, localcontext
from typing import Any

from pyomo.core import is_fixed, value
from pyomo.core.expr import (
    DivisionExpression,
    ExternalFunctionExpression,
    MonomialTermExpression,
    NegationExpression,
    ProductExpression,
    StreamBasedExpressionVisitor,
    SumExpression,
    UnaryFunctionExpression,
    identify_variables,
)

from .plugins import SIDE_TOLERANCE, SOLVER_SIDE_TOLERANCE, is_computed, round_computed_side

RELATIVE_ERROR = 1e-15
MAX_ROUNDING_ERROR = 0.01
EXACT_STEP = 0.125
DECIMAL_DIGIT_COUNT = 40
ARITHMETIC_TYPES = (SumExpression, NegationExpression, ProductExpression, DivisionExpression)


def correct_side(constraint: Any, bound: Any, side: float, has_integer_coefficients: bool) -> float:
    """Return the number that `side` denotes, which Pyomo wrote for `bound` of `constraint`."""
    if is_computed(side):
        decimal_side = compute_decimal_side(constraint.body, bound)
        if SOLVER_SIDE_TOLERANCE <= abs(decimal_side - side) < MAX_ROUNDING_ERROR:
            side = decimal_side
    distance = abs(side - round(side))
    if not (has_integer_coefficients and 0 < distance < MAX_ROUNDING_ERROR):
        return side
    variables = [*identify_variables(constraint.body), *identify_variables(bound)]
    continuous_variables = [item for item in variables if item.is_continuous()]
    if not all(item.fixed for item in continuous_variables):
        return side
    terms = list_inexact_terms([constraint.body, bound])
    if not (continuous_variables or any(list(identify_variables(term)) for term in terms)):
        return round_computed_side(side)
    # With its fixed variables, the row has a tolerance. The option `fix` keeps it too.
    magnitude = sum(abs(value(term)) for term in terms) if continuous_variables else 0
    return round(side) if distance < max(SIDE_TOLERANCE, RELATIVE_ERROR * magnitude) else side


def compute_decimal_side(body: Any, bound: Any) -> float:
    """Return `bound` minus the constant of `body`, or NaN if a term has no finite value."""
    visitor = StreamBasedExpressionVisitor(
        initializeWalker=evaluate_leaf,
        beforeChild=lambda _node, child, _index: evaluate_leaf(child),
        exitNode=apply_operation,
    )
    try:
        with localcontext(Context(prec=DECIMAL_DIGIT_COUNT)):
            return float(visitor.walk_expression(bound) - visitor.walk_expression(body))
    # Pyomo's writer skips such a term if its factor is 0, or in the unused branch of an `Expr_if`.
    except (ArithmeticError, TypeError, ValueError):
        return math.nan


def evaluate_leaf(node: Any) -> tuple[bool, Decimal | None]:
    """Return whether to descend into `node`, and otherwise its value. A free variable is 0."""
    if isinstance(node, MonomialTermExpression) and not node.args[1].fixed:
        return False, Decimal(0)
    if hasattr(node, "args") and not (is_opaque(node) and is_fixed(node)):
        return True, None
    return False, Decimal(repr(float(value(node, exception=False))) if is_fixed(node) else 0)


def is_opaque(node: Any) -> bool:
    """Whether `node` keeps Pyomo's value, since it need not be continuous in its arguments."""
    if isinstance(node, UnaryFunctionExpression):
        return node.getname() in ("floor", "ceil")
    return isinstance(node, ExternalFunctionExpression) or node.is_logical_type()


def apply_operation(node: Any, operands: list[Decimal]) -> Decimal:
    """Evaluate arithmetic in decimal, and any other function in binary."""
    if isinstance(node, ARITHMETIC_TYPES) or node.is_named_expression_type():
        return Decimal(node._apply_operation(operands))
    return Decimal(repr(float(node._apply_operation([float(item) for item in operands]))))


def list_inexact_terms(expressions: list[Any]) -> list[Any]:
    """Return the fixed terms, except for exact ones such as an epoch time."""
    stack, terms = list(expressions), []
    while stack:
        term = stack.pop()
        if isinstance(term, SumExpression | NegationExpression) or not is_fixed(term):
            stack.extend(getattr(term, "args", ()))
        elif hasattr(term, "expr"):
            stack.append(term.expr)
        elif (value(term, exception=False) or 0) % EXACT_STEP:
            terms.append(term)
    return terms
