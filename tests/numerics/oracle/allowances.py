"""The rule of docs/user/guarantees.md, Tolerances: builds the canonical model of a file."""

import math
from collections.abc import Iterator
from dataclasses import replace

from gmpy2 import mpq

from oracle.digits import (
    Digits,
    classify_numbers,
    compute_relative_error,
    has_more_decimals,
    is_margin,
)
from oracle.feasibility import CHECK_TOLERANCE, RELATIVE_ROUNDING_ERROR, round_input_value
from oracle.model import INFINITY, Column, Model, Rational, Row, Values, parse_number

ROUNDING_ALLOWANCE = mpq("4.99e-7")  # Twice this value is below a margin of 1e-6.
EQUATION_ALLOWANCE = mpq("9.99e-7")  # Leaves 1e-9 for the arithmetic of a check at 1e-6.
NOISE_ALLOWANCE = mpq("1e-8")
INTEGER_SIDE_NOISE = mpq("1e-9")
FIXING_ROUNDING_ERROR = mpq("1e-10")
MAX_CAPACITY_ERROR = mpq("1e-6")
MAX_DEMAND_ERROR = mpq("5e-8")  # The largest relative rounding error at 8 significant digits.


def get_allowance(digits: Digits, is_integer: bool) -> Rational:
    """Returns the allowance of an inequality. `is_integer`: all its columns are integer."""
    if digits == Digits.SHORT:
        return mpq(0)
    return ROUNDING_ALLOWANCE if is_integer or digits == Digits.ROUNDED else NOISE_ALLOWANCE


def raise_side(side: Rational, allowance: Rational) -> Rational:
    """Returns the sum as it is stored, in binary64."""
    return parse_number(side + allowance) if allowance and side < INFINITY else side


def snap_integer_side(side: Rational) -> Rational:
    """Returns the side of a row that has only integer coefficients and columns."""
    noise = min(EQUATION_ALLOWANCE, max(INTEGER_SIDE_NOISE, 2 * mpq(math.ulp(round(side)))))
    return mpq(round(side)) if abs(round(side) - side) <= noise else side


def list_components(model: Model) -> Iterator[tuple[set[str], list[Row]]]:
    """Yields the continuous columns and the rows of each group that such columns connect."""
    row_names: dict[str, set[str]] = {
        name: set() for name, column in model.columns.items() if not column.is_integer
    }
    for row_name, row in model.rows.items():
        for name in row.terms.keys() & row_names.keys():
            row_names[name].add(row_name)
    while row_names:
        name, component_rows = row_names.popitem()
        names, pending_rows = {name}, list(component_rows)
        while pending_rows:
            for name in model.rows[pending_rows.pop()].terms.keys() & row_names.keys():
                names.add(name)
                pending_rows += row_names[name] - component_rows
                component_rows |= row_names.pop(name)
        yield names, [model.rows[row_name] for row_name in component_rows]


def compute_share_allowance(continuous_names: set[str], rows: list[Row]) -> Rational:
    """Returns the allowance of an equation with side 1 or -1 in the component of `rows`."""
    largest_error = mpq(0)
    for row in rows:
        for name, number in [(None, row.lower), (None, row.upper), *row.terms.items()]:
            error = compute_relative_error(number)
            if error <= (MAX_DEMAND_ERROR if name in continuous_names else MAX_CAPACITY_ERROR):
                largest_error = max(largest_error, error)
    return largest_error and min(max(largest_error, NOISE_ALLOWANCE), ROUNDING_ALLOWANCE)


class AllowanceRule:
    def __init__(self, model: Model, fixings: Values, tolerance: Rational | None) -> None:
        self.columns, self.fixings, self.tolerance = model.columns, fixings, tolerance
        self.fixed_values = {
            name: column.lower
            for name, column in model.columns.items()
            if column.lower == column.upper and not column.is_semicontinuous
        } | {name: round_input_value(model.columns[name], x) for name, x in fixings.items()}
        self.fixed_digits = self.classify_fixed_values()
        self.share_allowances: Values = {}
        self.movable_names: set[str] = set()
        for names, rows in list_components(model):
            self.share_allowances |= dict.fromkeys(names, compute_share_allowance(names, rows))
            if any(map(self.is_violated_by_fixed_values, rows)):
                self.movable_names |= names & self.fixed_digits.keys()

    def classify_fixed_values(self) -> dict[str, Digits]:
        """Returns the digits of each fixed continuous column, unless they are `SHORT`."""
        names = [name for name in self.fixed_values if not self.columns[name].is_integer]
        file_digits = classify_numbers(self.fixings[name] for name in names if name in self.fixings)
        fixed_digits = {}
        for name in names:
            value = self.fixed_values[name]
            has_file_digits = name in self.fixings and has_more_decimals(value, 2)
            if digits := file_digits if has_file_digits else classify_numbers([value]):
                fixed_digits[name] = digits
        return fixed_digits

    def is_violated_by_fixed_values(self, row: Row) -> bool:
        if row.indicator or not row.terms.keys() <= self.fixed_values.keys():
            return False
        widened_row = self.widen_row(row)
        activity = sum(value * self.fixed_values[name] for name, value in row.terms.items())
        violation = max(widened_row.lower - activity, activity - widened_row.upper)
        return bool(0 < violation <= CHECK_TOLERANCE * sum(map(abs, row.terms.values())))

    def widen_integer_side(self, row: Row, side: Rational) -> Rational:
        if all(value.denominator == 1 for value in row.terms.values()):
            return snap_integer_side(side)
        numbers = [side, *row.terms.values()]
        is_rounded = classify_numbers(row.terms.values()) == Digits.ROUNDED
        if is_rounded and not any(map(is_margin, numbers)):
            return raise_side(side, CHECK_TOLERANCE)
        return raise_side(side, get_allowance(classify_numbers(numbers), is_integer=True))

    def widen_upper_side(self, row: Row, side: Rational) -> Rational:
        is_integer = [self.columns[name].is_integer for name in row.terms]
        fixed_names = row.terms.keys() & self.fixed_digits.keys()
        if self.tolerance is not None:
            allowance = self.tolerance
        elif all(is_integer):
            return self.widen_integer_side(row, side)
        else:
            fixed_digits = [self.fixed_digits[name] for name in fixed_names]
            term_digits = max([classify_numbers(row.terms.values()), *fixed_digits])
            allowance = get_allowance(max(term_digits, classify_numbers([side])), is_integer=False)
            if row.lower == row.upper and term_digits == Digits.ROUNDED:
                allowance = EQUATION_ALLOWANCE
            elif row.lower == row.upper and abs(side) == 1 and not any(is_integer):
                allowance = max(allowance, self.share_allowances[next(iter(row.terms))])
        if fixed_names:
            magnitude = sum(abs(row.terms[name] * self.fixed_values[name]) for name in fixed_names)
            error = FIXING_ROUNDING_ERROR + RELATIVE_ROUNDING_ERROR * magnitude
            allowance = max(allowance, min(allowance + error, CHECK_TOLERANCE))
        return raise_side(side, allowance)

    def widen_row(self, row: Row) -> Row:
        lower = -self.widen_upper_side(row, -row.lower)
        return replace(row, lower=lower, upper=self.widen_upper_side(row, row.upper))

    def widen_upper_bound(self, name: str, bound: Rational) -> Rational:
        digits = max(classify_numbers([bound]), self.fixed_digits.get(name, Digits.SHORT))
        allowance = get_allowance(digits, self.columns[name].is_integer)
        if self.tolerance is not None:
            allowance = min(allowance, self.tolerance)
        return raise_side(bound, allowance)

    def widen_column(self, name: str) -> Column:
        column = self.columns[name]
        lower = -self.widen_upper_bound(name, -column.lower)
        upper = self.widen_upper_bound(name, column.upper)
        if name in self.fixings or name in self.fixed_digits:
            low = high = value = self.fixed_values[name]
            if name in self.movable_names:
                low = -self.widen_upper_bound(name, -value)
                high = self.widen_upper_bound(name, value)
            if column.is_semicontinuous and not value:
                lower = upper = value
            lower, upper = max(lower, low), min(upper, high)
            column = replace(column, is_semicontinuous=False)
        if column.is_integer:
            lower, upper = mpq(math.ceil(lower)), mpq(math.floor(upper))
        return replace(column, lower=lower, upper=upper)


def build_canonical_model(
    model: Model, fixings: Values | None = None, tolerance: Rational | None = None
) -> Model:
    """Returns `model` with its allowances and `fixings`. A `tolerance` applies to every row."""
    rule = AllowanceRule(model, fixings or {}, tolerance)
    columns = {name: rule.widen_column(name) for name in model.columns}
    rows = {name: rule.widen_row(row) for name, row in model.rows.items()}
    return replace(model, columns=columns, rows=rows)
