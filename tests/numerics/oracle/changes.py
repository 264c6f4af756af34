"""`--change-penalty`: columns for the distance of each integer column from its reference."""

from dataclasses import replace

from gmpy2 import mpq

from oracle.model import INFINITY, Column, Model, Rational, Row, Values


def charge_changes(model: Model, penalty: Rational, reference: Values) -> Model:
    columns, rows = dict(model.columns), dict(model.rows)
    for name, value in reference.items():
        if model.columns[name].is_integer:
            distance = f"distance of {name}"
            columns[distance] = Column(cost=penalty, is_integer=True)
            for sign in 1, -1:
                terms = {distance: mpq(1), name: mpq(sign)}
                rows[f"{distance} {sign}"] = Row(sign * value, INFINITY, terms)
    return replace(model, columns=columns, rows=rows)
