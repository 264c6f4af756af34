"""Tests a binary64 solution against a rational model."""

from gmpy2 import mpq

from oracle.model import Column, Model, Rational, Row, Values

CHECK_TOLERANCE = mpq("1e-6")
INTEGRALITY_TOLERANCE = mpq("1e-5")  # Applies only to the values of an input file.
ABSOLUTE_ROUNDING_ERROR = mpq("1e-11")
RELATIVE_ROUNDING_ERROR = mpq("1e-15")


def round_input_value(column: Column, value: Rational) -> Rational:
    """Returns `value`, rounded if `column` is integer and the distance is within the tolerance."""
    is_near_integer = abs(value - round(value)) <= INTEGRALITY_TOLERANCE
    return mpq(round(value)) if column.is_integer and is_near_integer else value


def round_input_values(model: Model, solution: Values) -> Values:
    """Returns a value for each column. An omitted column is 0."""
    return {
        name: round_input_value(column, solution.get(name, mpq(0)))
        for name, column in model.columns.items()
    }


def is_row_satisfied(model: Model, row: Row, values: Values) -> bool:
    if row.indicator and values[row.indicator[0]] != row.indicator[1]:
        return True
    terms = {name: value * values[name] for name, value in row.terms.items()}
    magnitudes = [abs(terms[name]) for name in terms if not model.columns[name].is_integer]
    tolerance = mpq(0)
    if magnitudes:
        tolerance = ABSOLUTE_ROUNDING_ERROR + RELATIVE_ROUNDING_ERROR * sum(magnitudes)
    return bool(row.lower - tolerance <= sum(terms.values()) <= row.upper + tolerance)


def find_violations(
    model: Model, solution: Values, zero_tolerance: Rational = ABSOLUTE_ROUNDING_ERROR
) -> list[str]:
    """Names what `solution` violates beyond its rounding error.

    Logical constraints take a value within `zero_tolerance` as 0.
    """
    values = round_input_values(model, solution)
    violations = [
        f"row {name}"
        for name, row in model.rows.items()
        if not is_row_satisfied(model, row, values)
    ]
    for name, column in model.columns.items():
        if column.is_integer and values[name] % 1:
            violations.append(f"integrality of {name}")
        is_off = column.is_semicontinuous and abs(values[name]) <= zero_tolerance
        bounds = Row(column.lower, column.upper, {name: 1})
        if not is_off and not is_row_satisfied(model, bounds, values):
            violations.append(f"bound of {name}")
    for ordered_set in model.ordered_sets:
        indices = [
            i for i, name in enumerate(ordered_set.names) if abs(values[name]) > zero_tolerance
        ]
        if indices and indices[-1] - indices[0] >= ordered_set.width:
            violations.append(f"ordered set of {ordered_set.names}")
    return violations
