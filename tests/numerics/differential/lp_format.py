"""Writes a model in the LP format."""

from oracle.model import INFINITY, Model, Rational, Row, Values


def format_number(number: Rational, sign: str = "") -> str:
    if abs(number) >= INFINITY:
        return "+inf" if number > 0 else "-inf"
    return format(int(number) if number % 1 == 0 else float(number), sign)


def format_terms(terms: Values) -> str:
    return " ".join(f"{format_number(value, '+')} {name}" for name, value in terms.items())


def format_row(name: str, row: Row) -> str:
    prefix = f" {name}: " + ("{} = {} -> ".format(*row.indicator) if row.indicator else "")
    lower, terms, upper = (
        format_number(row.lower),
        format_terms(row.terms),
        format_number(row.upper),
    )
    if row.lower == row.upper:
        return f"{prefix}{terms} = {upper}"
    if row.upper == INFINITY:
        return f"{prefix}{terms} >= {lower}"
    if row.lower == -INFINITY:
        return f"{prefix}{terms} <= {upper}"
    return f"{prefix}{lower} <= {terms} <= {upper}"


def format_lp(model: Model) -> str:
    columns = model.columns.items()
    objective = format_terms({name: model.sign * column.cost for name, column in columns})
    if model.constant:
        objective += " " + format_number(model.sign * model.constant, "+")
    sections = {
        "Bounds": [
            f" {format_number(column.lower)} <= {name} <= {format_number(column.upper)}"
            for name, column in columns
            if (column.lower, column.upper) != (0, INFINITY)
        ],
        "General": [f" {name}" for name, column in columns if column.is_integer],
        "Semi-Continuous": [f" {name}" for name, column in columns if column.is_semicontinuous],
        "SOS": [
            f" set{index}: S{members.width}:: "
            + " ".join(f"{name}:{weight}" for weight, name in enumerate(members.names, 1))
            for index, members in enumerate(model.ordered_sets)
        ],
    }
    lines = ["Minimize" if model.sign > 0 else "Maximize", f" cost: {objective}", "Subject To"]
    lines += [format_row(name, row) for name, row in model.rows.items()]
    for title, entries in sections.items():
        lines += [title, *entries] if entries else []
    return "\n".join([*lines, "End", ""])


def format_values(values: Values) -> str:
    return "".join(f"{name} {format_number(value)}\n" for name, value in values.items())
