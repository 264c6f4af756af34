"""Corrects the side of a row, into which Pyomo's writer sums the constants and the fixed terms.

The writer sums in binary. What remains can be a row of integers, which has no tolerance.
"""

import math
from decimal import Context, Decimal, localcontext
from fractions import Fraction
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
# An epoch time in microseconds has 16 digits.
MAX_TYPED_PLACE_COUNT = 6
# An arbitrary number equals a fraction within this limit with a probability below 1e-6.
MAX_FRACTION_TERM_PRODUCT = 10**9
POLYNOMIAL_TYPES = (SumExpression, NegationExpression, ProductExpression)
ARITHMETIC_TYPES = (*POLYNOMIAL_TYPES, DivisionExpression)


def correct_side(constraint: Any, bound: Any, side: float, has_integer_coefficients: bool) -> float:
    """Return the number that `side` denotes, which Pyomo wrote for `bound` of `constraint`."""
    if is_computed(side):
        decimal_side = compute_decimal_side(constraint.body, bound, is_rounded=False)
        # An integer result shows that the long numbers are exact, or do not matter.
        is_integer = min(decimal_side % 1, -decimal_side % 1) < SOLVER_SIDE_TOLERANCE
        if not is_integer and has_rounded_leaf([constraint.body, bound]):
            decimal_side = compute_decimal_side(constraint.body, bound, is_rounded=True)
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


def compute_decimal_side(body: Any, bound: Any, is_rounded: bool) -> float:
    """Return `bound` minus the constant of `body`, or NaN if a term has no finite value."""
    visitor = StreamBasedExpressionVisitor(
        initializeWalker=lambda node: evaluate_leaf(node, is_rounded),
        beforeChild=lambda _node, child, _index: evaluate_leaf(child, is_rounded),
        exitNode=apply_operation,
    )
    try:
        with localcontext(Context(prec=DECIMAL_DIGIT_COUNT)):
            return float(visitor.walk_expression(bound) - visitor.walk_expression(body))
    # Pyomo's writer skips such a term if its factor is 0, or in the unused branch of an `Expr_if`.
    except (ArithmeticError, TypeError, ValueError):
        return math.nan


def evaluate_leaf(node: Any, is_rounded: bool) -> tuple[bool, Decimal | None]:
    """Return whether to descend into `node`, and otherwise its value. A free variable is 0."""
    if isinstance(node, MonomialTermExpression) and not node.args[1].fixed:
        return False, Decimal(0)
    if hasattr(node, "args") and not (is_opaque(node, is_rounded) and is_fixed(node)):
        return True, None
    number = float(value(node, exception=False)) if is_fixed(node) else 0.0
    fraction = find_fraction(number)
    if fraction is None:
        return False, Decimal(repr(number))
    return False, Decimal(fraction.numerator) / fraction.denominator


def find_fraction(number: float) -> Fraction | None:
    """Return the fraction, such as 1/60, that a computed `number` matches beyond coincidence."""
    if not (is_computed(number) and math.isfinite(number)):
        return None
    fraction = Fraction(number).limit_denominator()
    is_short = abs(fraction.numerator) * fraction.denominator <= MAX_FRACTION_TERM_PRODUCT
    return fraction if is_short and float(fraction) == number else None


def is_opaque(node: Any, is_rounded: bool) -> bool:
    """Whether `node` keeps Pyomo's value: it can be discontinuous, or the row has rounded data."""
    if isinstance(node, POLYNOMIAL_TYPES) or node.is_named_expression_type():
        return False
    is_step_function = isinstance(node, UnaryFunctionExpression) and node.getname() in (
        "floor",
        "ceil",
    )
    is_external = isinstance(node, ExternalFunctionExpression)
    return is_rounded or is_step_function or is_external or node.is_logical_type()


def has_rounded_leaf(expressions: list[Any]) -> bool:
    """Whether a fixed leaf of `expressions` is neither a typed decimal nor a fraction."""
    stack = list(expressions)
    while stack:
        node = stack.pop()
        if hasattr(node, "args"):
            stack.extend(node.args)
        elif is_fixed(node):
            number = float(value(node, exception=False) or 0)
            is_typed = not is_computed(number) or round(number, MAX_TYPED_PLACE_COUNT) == number
            if not is_typed and find_fraction(number) is None:
                return True
    return False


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
