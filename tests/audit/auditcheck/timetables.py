"""Confirms the two steps for periodic timetables: from times to tensions, and to other cycles."""

import math
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass
from fractions import Fraction

from .claims import Check
from .decimals import convert_decimal
from .export import JsonObject, require
from .model import Box, Model, Row
from .rewrite import NewColumn, Rewrite, describe_column


@dataclass
class Congruence:
    """The sum of `terms` equals `side` modulo the period."""

    terms: dict[int, int]
    side: int

    def subtract_multiple(self, other: "Congruence", factor: int) -> None:
        self.side -= factor * other.side
        for column, value in other.terms.items():
            self.terms[column] = self.terms.get(column, 0) - factor * value
            if not self.terms[column]:
                del self.terms[column]


def divide_row(row: Row) -> tuple[dict[int, Fraction], list[Fraction | float]]:
    """Returns the coefficients and the sides, relative to the smallest coefficient."""
    require(bool(row.entries), "a row of a timetable is empty")
    unit = convert_decimal(min(map(abs, row.entries.values())))
    sides = [convert_decimal(x) / unit if math.isfinite(x) else x for x in (row.lower, row.upper)]
    return {column: convert_decimal(x) / unit for column, x in row.entries.items()}, sides


def read_congruence(row: Row, period: int, offsets: set[int]) -> Congruence:
    """`offsets` has integer columns. It drops those whose coefficient is a multiple of `period`."""
    entries, (lower, upper) = divide_row(row)
    terms = {key: x for key, x in entries.items() if key not in offsets or x % period}
    is_cycle = lower == upper and upper % 1 == 0 and all(abs(x) == 1 for x in terms.values())
    require(is_cycle, "a row is no cycle of the period")
    return Congruence({column: int(value) for column, value in terms.items()}, int(upper))


def require_free_offset(row: Row, offset: int, period: int, box: Box) -> None:
    """The bounds of `offset` have to admit each integer that satisfies `row` within the others."""
    entries, sides = divide_row(row)
    value = entries.pop(offset, Fraction(0))
    require(abs(value) == period, f"column {offset} is no offset of the period")
    ends = [
        [x * convert_decimal(bound[key]) for bound in (box.lower, box.upper)]
        for key, x in entries.items()
    ]
    limits = (sides[0] - sum(map(max, ends))) / value, (sides[1] - sum(map(min, ends))) / value
    least, greatest = math.ceil(min(limits)), math.floor(max(limits))
    is_free = box.lower[offset] <= least and greatest <= box.upper[offset]
    require(is_free or least > greatest, f"the bounds of the offset {offset} are restrictive")


def read_new_cycles(rewrite: Rewrite, period: int, tension_count: int) -> list[Congruence]:
    """Each new row has a free offset of its own among the new columns after `tension_count`."""
    box, columns = rewrite.model.box, rewrite.new_columns
    box = Box(box.lower + [x.lower for x in columns], box.upper + [x.upper for x in columns])
    require(len(columns) == tension_count + len(rewrite.new_rows), "a cycle has no offset")
    first_offset, cycles = rewrite.first_column + tension_count, []
    for index, (row, column) in enumerate(
        zip(rewrite.new_rows, columns[tension_count:], strict=True)
    ):
        is_plain = column.is_integer and not column.cost and not column.entries
        require(is_plain, f"the offset of the new row {index} has a cost or another row")
        cycles.append(read_congruence(row, period, {first_offset + index}))
        require(max(cycles[-1].terms, default=0) < first_offset, "a cycle has a foreign offset")
        require_free_offset(row, first_offset + index, period, box)
    return cycles


def create_tableau(rows: Iterable[Congruence], pivots: list[int]) -> dict[int, Congruence]:
    """Returns an integer combination of `rows` for each of `pivots`, with the value 1 there."""
    remaining, tableau = (
        [Congruence(dict(row.terms), row.side) for row in rows],
        dict[int, Congruence](),
    )
    for pivot in pivots:
        indices = [key for key, row in enumerate(remaining) if abs(row.terms.get(pivot, 0)) == 1]
        require(bool(indices), f"no cycle has the pivot {pivot}")
        row = remaining.pop(min(indices, key=lambda index: len(remaining[index].terms)))
        row.subtract_multiple(Congruence(dict(row.terms), row.side), 1 - row.terms[pivot])
        for other in (*remaining, *tableau.values()):
            if pivot in other.terms:
                other.subtract_multiple(row, other.terms[pivot])
        tableau[pivot] = row
    return tableau


def is_implied(row: Congruence, tableau: dict[int, Congruence], period: int) -> bool:
    rest = Congruence(dict(row.terms), row.side)
    for pivot in row.terms.keys() & tableau.keys():
        rest.subtract_multiple(tableau[pivot], row.terms[pivot])
    return not rest.terms and rest.side % period == 0


def list_cycle_checks(before: Model, after: Model, proof: JsonObject) -> list[Check]:
    """The old and the new cycles have to generate the same congruences."""
    rewrite, details = Rewrite(before, after, proof), proof["details"]
    period, offsets = details["period"], {j for j, flag in enumerate(before.is_integer) if flag}
    old = {row: read_congruence(rewrite.rows[row], period, offsets) for row in details["rows"]}
    removed_rows = []
    for offset in rewrite.removed_columns:
        is_private = len(before.columns[offset]) == 1 and not before.costs[offset]
        require(is_private and offset in offsets, f"the model depends on the offset {offset}")
        removed_rows.append(before.columns[offset][0][0])
        require_free_offset(rewrite.rows[removed_rows[-1]], offset, period, before.box)
    is_matched = sorted(removed_rows) == sorted(rewrite.removed_rows & old.keys())
    require(is_matched and rewrite.removed_rows <= old.keys(), "a removed row has no own offset")
    new = read_new_cycles(rewrite, period, 0)
    tableau = create_tableau(old.values(), details["pivots"])
    require(all(is_implied(row, tableau, period) for row in new), "a new cycle is not implied")
    kept = [old[row] for row in old if row not in rewrite.removed_rows]
    tableau = create_tableau(new + kept, details["pivots"])
    is_complete = all(is_implied(old[row], tableau, period) for row in removed_rows)
    require(is_complete, "the new cycles do not imply a removed one")
    return []


def read_activity(rewrite: Rewrite, offset: int, period: int) -> tuple[dict[int, int], Row]:
    """Returns the signs of the two events of `offset`, and its rows as one."""
    forms, lower, upper = set(), list[Fraction | float](), list[Fraction | float]()
    for index, _ in rewrite.model.columns[offset]:
        entries, sides = divide_row(rewrite.rows[index])
        sign = 1 if entries[offset] > 0 else -1
        forms.add(frozenset((column, sign * value) for column, value in entries.items()))
        lower.append(min(sign * side for side in sides))
        upper.append(max(sign * side for side in sides))
    require(len(forms) == 1, f"the rows of the offset {offset} differ")
    entries = dict(forms.pop())
    is_activity = entries[offset] == period and sorted(entries.values()) == [-1, 1, period]
    is_activity &= all(side % 1 == 0 for side in (max(lower), min(upper)))
    require(is_activity and rewrite.model.is_integer[offset], f"column {offset} is no offset")
    row = Row(float(max(lower)), float(min(upper)), {key: float(x) for key, x in entries.items()})
    return {column: int(value) for column, value in entries.items() if column != offset}, row


def list_tension_checks(before: Model, after: Model, proof: JsonObject) -> list[Check]:
    """The new cycles have to be a fundamental basis of the graph of events."""
    rewrite, details = Rewrite(before, after, proof), proof["details"]
    period, offsets = details["period"], details["offsets"]
    activities = [read_activity(rewrite, offset, period) for offset in offsets]
    events = {event for signs, _ in activities for event in signs}
    rows = [{row for row, _ in before.columns[column]} for column in (*offsets, *events)]
    is_separate = sorted([*offsets, *events]) == sorted(rewrite.removed_columns)
    is_separate &= set[int]().union(*rows) == set[int]().union(*rows[: len(offsets)])
    require(
        is_separate and set[int]().union(*rows) == rewrite.removed_rows, "a time has other rows"
    )
    require(len(offsets) <= len(rewrite.new_columns), "a tension is missing")
    box, components = Box(before.box.lower, list(before.box.upper)), dict[int, set[int]]()
    for event in events:
        _, lower, upper, _ = describe_column(before, event)
        is_periodic = lower % 1 == 0 and (lower == upper or upper >= lower + period - 1)
        require(is_periodic, f"the bounds of the time {event} are restrictive")
        box.upper[event], components[event] = min(upper, lower + period - 1), {event}
    costs, cycle_count = defaultdict[int, Fraction](Fraction), 0
    for offset, (signs, row), column in zip(offsets, activities, rewrite.new_columns, strict=False):
        require_free_offset(row, offset, period, box)
        expected = NewColumn(column.cost, row.lower, row.upper, is_integer=False, entries={})
        require(column == expected, f"the tension of the offset {offset} differs")
        for key, value in (*signs.items(), (offset, period)):
            costs[key] += value * convert_decimal(column.cost)
        small, large = sorted((components[event] for event in signs), key=len)
        cycle_count += small is large
        if small is not large:
            large |= small
            components |= dict.fromkeys(small, large)
    is_equal = all(cost == convert_decimal(before.costs[key]) for key, cost in costs.items())
    require(is_equal, "the tensions have other costs than the times")
    fixed = [id(components[event]) for event in events if box.lower[event] == box.upper[event]]
    require(len(fixed) == len(set(fixed)), "a path joins two fixed times")
    cycles, use_counts = read_new_cycles(rewrite, period, len(offsets)), defaultdict[int, int](int)
    for cycle in cycles:
        balances = defaultdict[int, int](int)
        for key, sign in cycle.terms.items():
            require(key >= rewrite.first_column, "a cycle has a column that is no tension")
            use_counts[key] += 1
            for event, value in activities[key - rewrite.first_column][0].items():
                balances[event] += sign * value
        require(not any(balances.values()) and cycle.side % period == 0, "a new row is no cycle")
    is_basis = all(any(use_counts[key] == 1 for key in cycle.terms) for cycle in cycles)
    require(is_basis and len(cycles) == cycle_count, "the cycles are no fundamental basis")
    return []
