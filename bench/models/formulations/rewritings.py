"""Other ways to write a model. Each keeps the witness feasible."""

import math
from collections.abc import Callable, Iterator
from random import Random

from .model import Model, Sense, Terms, compute_activity

Row = tuple[Terms, Sense, float]
Rewriting = Callable[[Model, Random, Row], Iterator[Row]]

OPPOSITE_SENSES: dict[Sense, Sense] = {"E": "E", "L": "G", "G": "L"}
MIN_CAPACITY_ROW_LENGTH = 200
TIGHT_MARGIN = 0.01
BIG_M_FACTOR = 100


def split_equation(model: Model, rng: Random, row: Row) -> Iterator[Row]:
    terms, sense, rhs = row
    if sense != "G":
        yield terms, "L", rhs
    if sense != "L":
        yield terms, "G", rhs


def add_slack(model: Model, rng: Random, row: Row) -> Iterator[Row]:
    terms, sense, rhs = row
    if sense != "E":
        slack = model.add_column(0, abs(rhs - compute_activity(terms)), None, False)
        terms = [*terms, (slack, 1 if sense == "L" else -1)]
    yield terms, "E", rhs


def scale_row(model: Model, rng: Random, row: Row) -> Iterator[Row]:
    terms, sense, rhs = row
    factor = rng.choice((-60, -1, -0.25, 0.5, 3, 10, 1000))
    terms = [(column, factor * value) for column, value in terms]
    yield terms, sense if factor > 0 else OPPOSITE_SENSES[sense], factor * rhs


def split_big_m_row(row: Row) -> tuple[Terms, Terms] | None:
    """Return the flows and the switch of a row `flows <= M * switch`."""
    terms, sense, rhs = row
    switches = [term for term in terms if term[1] < 0]
    if (sense, rhs, len(switches)) != ("L", 0, 1):
        return None
    is_binary = switches[0][0].is_integer and switches[0][0].upper == 1
    return ([term for term in terms if term[1] > 0], switches) if is_binary else None


def loosen_big_m(model: Model, rng: Random, row: Row) -> Iterator[Row]:
    """Write the capacity and the link as separate rows."""
    if parts := split_big_m_row(row):
        flows, [(switch, value)] = parts
        yield flows, "L", -value
        row = [*flows, (switch, BIG_M_FACTOR * value)], "L", 0
    yield row


def disaggregate_big_m(model: Model, rng: Random, row: Row) -> Iterator[Row]:
    yield row
    if (parts := split_big_m_row(row)) and len(parts[0]) > 1:
        flows, [(switch, big_m)] = parts
        for flow, value in flows:
            limit = min(-big_m, math.inf if flow.upper is None else value * flow.upper)
            yield [(flow, value), (switch, -limit)], "L", 0


def tighten_capacity(model: Model, rng: Random, row: Row) -> Iterator[Row]:
    terms, sense, rhs = row
    if sense == "L" and rhs > 0 and len(terms) >= MIN_CAPACITY_ROW_LENGTH:
        activity = compute_activity(terms)
        rhs = min(rhs, math.ceil(activity + TIGHT_MARGIN * abs(activity)))
    yield terms, sense, rhs


def remove_fallbacks(model: Model, rng: Random, row: Row) -> Iterator[Row]:
    """Fix the priced columns at 0 that have one entry and that the witness does not use."""
    for column, _ in row[0]:
        if len(column.entries) == 1 and column.cost > 0 and column.witness == 0:
            column.upper = 0
    yield row


REWRITINGS: dict[str, Rewriting] = {
    "inequalities": split_equation,
    "slacks": add_slack,
    "scaled": scale_row,
    "loose-big-m": loosen_big_m,
    "disaggregated": disaggregate_big_m,
    "tight": tighten_capacity,
    "no-fallback": remove_fallbacks,
}


def rewrite_model(model: Model, rng: Random, rewriting: Rewriting) -> None:
    rows: list[Row] = [([], sense, rhs) for sense, rhs in model.rows]
    for column in model.columns:
        for index, value in column.entries.items():
            rows[index][0].append((column, value))
    rows = [new_row for row in rows for new_row in rewriting(model, rng, row)]
    model.rows.clear()
    for column in model.columns:
        column.entries.clear()
    for row in rows:
        model.add_row(*row)
