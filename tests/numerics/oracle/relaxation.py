"""`--relax-rows`: columns for the violation of each matching row."""

import re
from dataclasses import replace

from gmpy2 import mpq

from oracle.model import INFINITY, Column, Model, Rational, parse_number


def match_penalties(model: Model, patterns: list[str]) -> dict[str, Rational | None]:
    """Returns the penalty of each row that a `PATTERN[=PENALTY]` matches. The last one applies."""
    penalties = {}
    for pattern, _, penalty in (text.partition("=") for text in patterns):
        expression = re.escape(pattern).replace(r"\*", ".*").replace(r"\?", ".")
        for name in filter(re.compile(expression).fullmatch, model.rows):
            penalties[name] = parse_number(penalty) if penalty else None
    return penalties


def relax_rows(model: Model, patterns: list[str]) -> tuple[Model, list[str]]:
    """Returns the relaxed model, and its violation columns without a stated penalty."""
    columns, rows, unpriced_names = dict(model.columns), dict(model.rows), []
    for row_name, penalty in match_penalties(model, patterns).items():
        for sign, side in [(1, rows[row_name].lower), (-1, rows[row_name].upper)]:
            if abs(side) < INFINITY:
                name = f"violation {sign} of {row_name}"
                columns[name] = Column(cost=penalty or mpq(0))
                terms = rows[row_name].terms | {name: mpq(sign)}
                rows[row_name] = replace(rows[row_name], terms=terms)
                if penalty is None:
                    unpriced_names.append(name)
    return replace(model, columns=columns, rows=rows), unpriced_names
