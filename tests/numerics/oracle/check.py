"""The verdict that `shunter check` has to give."""

from dataclasses import replace

from oracle.allowances import build_canonical_model
from oracle.feasibility import CHECK_TOLERANCE, find_violations
from oracle.model import INFINITY, Model, Rational, Row, Values

# Without a continuous column, a violation has to be strictly below the tolerance.
INTEGER_TOLERANCE = CHECK_TOLERANCE - 1 / INFINITY


def get_row_tolerance(model: Model, row: Row) -> Rational:
    if not all(model.columns[name].is_integer for name in row.terms):
        return CHECK_TOLERANCE
    return INTEGER_TOLERANCE if any(value % 1 for value in row.terms.values()) else 0


def is_accepted_by_check(model: Model, solution: Values) -> bool:
    widened_model = replace(model, columns={}, rows={})
    for name, column in model.columns.items():
        tolerance = INTEGER_TOLERANCE if column.is_integer else CHECK_TOLERANCE
        lower, upper = column.lower - tolerance, column.upper + tolerance
        widened_model.columns[name] = replace(column, lower=lower, upper=upper)
    for name, row in model.rows.items():
        tolerance = get_row_tolerance(model, row)
        lower, upper = row.lower - tolerance, row.upper + tolerance
        widened_model.rows[name] = replace(row, lower=lower, upper=upper)
    large_violations = find_violations(widened_model, solution, zero_tolerance=CHECK_TOLERANCE)
    return set(large_violations).isdisjoint(find_violations(build_canonical_model(model), solution))
