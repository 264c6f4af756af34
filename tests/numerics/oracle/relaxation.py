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
        row = rows[row_name]
        # No activity meets crossed sides, so each side then needs its own row.
        upper_name = f"upper side of {row_name}" if row.lower > row.upper else row_name
        if upper_name != row_name:
            rows[row_name] = replace(row, upper=INFINITY)
            rows[upper_name] = replace(row, lower=-INFINITY)
        for sign, side, target in [(1, row.lower, row_name), (-1, row.upper, upper_name)]:
            if abs(side) < INFINITY:
                name = f"violation {sign} of {row_name}"
                columns[name] = Column(cost=penalty or mpq(0))
                terms = rows[target].terms | {name: mpq(sign)}
                rows[target] = replace(rows[target], terms=terms)
                if penalty is None:
                    unpriced_names.append(name)
    return replace(model, columns=columns, rows=rows), unpriced_names
