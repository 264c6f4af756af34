"""Repeats in decimal how Pyomo's writer sums the constants and the fixed terms of a row."""

import math
from collections.abc import Callable
from decimal import Decimal, localcontext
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
)

from .pyomo_fixings import iterate_variables
from .sides import (
    DECIMAL_CONTEXT,
    MAX_ROUNDING_ERROR,
    Operand,
    resolve_integer_side,
    select_side,
)

# Below the margin of a strict inequality, which is 1e-6.
FIXED_TERM_TOLERANCE = 9e-7
RELATIVE_ERROR = 1e-15
EXACT_STEP = 0.125
# An arbitrary number equals a fraction within this limit with a probability below 1e-6.
MAX_FRACTION_TERM_PRODUCT = 10**9
ARITHMETIC_TYPES = (SumExpression, NegationExpression, ProductExpression, DivisionExpression)


def correct_side(constraint: Any, coefficients: list[float], relation: str, side: float) -> float:
    """Return the number that `side` denotes, which Pyomo wrote for `relation` of `constraint`."""
    bound = constraint.lower if relation == ">=" else constraint.upper
    decimal_side = compute_decimal_side(constraint.body, bound)
    side = select_side(side, decimal_side)
    distance = abs(side - round(side))
    if not (0 < distance < MAX_ROUNDING_ERROR and all(map(float.is_integer, coefficients))):
        return side
    variables = iterate_variables([constraint.body, bound])
    continuous_variables = [item for item in variables if item.is_continuous()]
    if not all(item.fixed for item in continuous_variables):
        return side
    terms = list_inexact_terms([constraint.body, bound])
    if continuous_variables or list(iterate_variables(terms)):
        # With its fixed variables, the row has an allowance. The option `fix` keeps it too.
        magnitude = sum(abs(compute_value(term)) for term in terms) if continuous_variables else 0
        if distance < max(FIXED_TERM_TOLERANCE, RELATIVE_ERROR * magnitude):
            return round(side)
    error_unit = decimal_side.error_unit
    return resolve_integer_side(constraint.name, coefficients, relation, side, error_unit)


def fold_expression(
    expression: Any,
    enter_node: Callable[[Any], tuple[bool, Any]],
    combine_operands: Callable[[Any, list[Any]], Any],
) -> Any:
    """Evaluate `expression` from its leaves. Unlike Pyomo, visit a named expression once."""
    if not hasattr(expression, "args"):
        return enter_node(expression)[1]
    # The nodes keep the ids from being reused.
    results: dict[int, tuple[Any, Any]] = {}

    def visit_node(node: Any) -> tuple[bool, Any]:
        return (False, results[id(node)][1]) if id(node) in results else enter_node(node)

    def exit_node(node: Any, operands: list[Any]) -> Any:
        result = combine_operands(node, operands)
        if node.is_named_expression_type():
            results[id(node)] = node, result
        return result

    visitor = StreamBasedExpressionVisitor(
        initializeWalker=visit_node,
        beforeChild=lambda _node, child, _index: visit_node(child),
        exitNode=exit_node,
    )
    return visitor.walk_expression(expression)


def is_fixed_expression(expression: Any) -> bool:
    return bool(
        fold_expression(
            expression,
            lambda node: (True, None) if hasattr(node, "args") else (False, is_fixed(node)),
            lambda node, operands: node._is_fixed(operands),
        )
    )


def compute_value(expression: Any) -> Any:
    """Return Pyomo's `value(expression, exception=False)`."""

    def enter_node(node: Any) -> tuple[bool, Any]:
        return (True, None) if hasattr(node, "args") else (False, value(node, exception=False))

    try:
        return fold_expression(
            expression, enter_node, lambda node, operands: node._apply_operation(operands)
        )
    except (TypeError, ValueError):
        return None


def compute_decimal_side(body: Any, bound: Any) -> Operand:
    """Return `bound` minus the constant of `body`, or NaN if a term has no finite value."""
    try:
        with localcontext(DECIMAL_CONTEXT):
            right, left = (
                fold_expression(item, evaluate_leaf, evaluate_operation) for item in (bound, body)
            )
            return Operand(right.value - left.value, right.error_unit + left.error_unit)
    # Pyomo's writer skips such a term if its factor is 0, or in the unused branch of an `Expr_if`.
    except (ArithmeticError, TypeError, ValueError):
        return Operand(Decimal("NaN"))


def evaluate_leaf(node: Any) -> tuple[bool, Operand | None]:
    """Return whether to descend into `node`, and otherwise its value. A free variable is 0."""
    if isinstance(node, MonomialTermExpression) and not node.args[1].fixed:
        return False, Operand(Decimal(0))
    if hasattr(node, "args") and not (is_discontinuous(node) and is_fixed_expression(node)):
        return True, None
    number = float(compute_value(node)) if is_fixed_expression(node) else 0.0
    fraction = find_fraction(number)
    if fraction is None:
        return False, Operand.convert_float(number)
    return False, Operand(Decimal(fraction.numerator) / fraction.denominator)


def find_fraction(number: float) -> Fraction | None:
    """Return the fraction, such as 1/60, that `number` matches beyond coincidence."""
    if number.is_integer() or not math.isfinite(number):
        return None
    fraction = Fraction(number).limit_denominator()
    is_short = abs(fraction.numerator) * fraction.denominator <= MAX_FRACTION_TERM_PRODUCT
    return fraction if is_short and float(fraction) == number else None


def is_discontinuous(node: Any) -> bool:
    """Return whether `node` keeps Pyomo's value, because a tiny change can make it jump."""
    if isinstance(node, UnaryFunctionExpression):
        return node.getname() in ("floor", "ceil")
    if isinstance(node, ARITHMETIC_TYPES) or node.is_named_expression_type():
        return False
    return isinstance(node, ExternalFunctionExpression) or node.is_logical_type()


def evaluate_operation(node: Any, operands: list[Operand]) -> Operand:
    values = [operand.value for operand in operands]
    result = apply_operation(node, values)
    if isinstance(node, SumExpression):
        return Operand(result, sum(operand.error_unit for operand in operands))
    changes = (
        apply_operation(node, [*values[:index], number + Decimal(unit), *values[index + 1 :]])
        - result
        for index, (number, unit) in enumerate(operands)
        if unit
    )
    return Operand(result, float(sum(map(abs, changes))))


def apply_operation(node: Any, operands: list[Decimal]) -> Decimal:
    """Evaluate arithmetic in decimal, and any other function in binary."""
    if isinstance(node, ARITHMETIC_TYPES) or node.is_named_expression_type():
        return Decimal(node._apply_operation(operands))
    return Decimal(repr(float(node._apply_operation([float(item) for item in operands]))))


def list_inexact_terms(expressions: list[Any]) -> list[Any]:
    """Return the fixed terms, except for exact ones such as an epoch time."""
    stack, terms = list(expressions), []
    named_expressions: dict[int, Any] = {}
    while stack:
        term = stack.pop()
        if hasattr(term, "expr"):
            if id(term) not in named_expressions:
                named_expressions[id(term)] = term
                stack.append(term.expr)
            continue
        if isinstance(term, SumExpression | NegationExpression) or not is_fixed_expression(term):
            stack.extend(getattr(term, "args", ()))
        elif (compute_value(term) or 0) % EXACT_STEP:
            terms.append(term)
    return terms
