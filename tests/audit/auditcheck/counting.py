"""Counts the feasible points of a box by dynamic programming over the row activities."""

import math
from collections import defaultdict
from fractions import Fraction

from .decimals import convert_decimal, scale_row
from .model import Box, Model, count_digits

#: Longer costs can lie beside the lattice of the threshold.
MAX_COST_DIGIT_COUNT = 9


def count_points(model: Model, box: Box, threshold: float, step_limit: int) -> int | None:
    """Counts the points strictly below `threshold`, or returns None beyond `step_limit` steps.

    It also returns None unless the columns are bounded integers, and the costs are short.
    """
    if box.is_empty():
        return 0
    if not all(model.is_integer) or not all(map(math.isfinite, box.lower + box.upper)):
        return None
    if threshold == -math.inf:
        return 0
    rows = [scale_row(row) for row in model.list_rows()]
    if threshold < math.inf:
        if any(count_digits(cost) > MAX_COST_DIGIT_COUNT for cost in model.costs if cost % 1):
            return None
        costs = [convert_decimal(cost) for cost in model.costs]
        scale = math.lcm(*(cost.denominator for cost in costs))
        limit = math.ceil(scale * (Fraction(threshold) - convert_decimal(model.offset))) - 1
        rows.append((dict(enumerate(int(scale * cost) for cost in costs)), -math.inf, limit))
    domains = [
        range(math.ceil(lower), math.floor(upper) + 1)
        for lower, upper in zip(box.lower, box.upper, strict=True)
    ]
    if not all(domains):
        return 0
    columns: list[list[tuple[int, int]]] = [[] for _ in domains]
    for row, (entries, _, _) in enumerate(rows):
        for column, coefficient in entries.items():
            columns[column].append((row, coefficient))
    row_box = Box([row[1] for row in rows], [row[2] for row in rows])
    return count_assignments(columns, domains, row_box, step_limit)


def count_assignments(
    columns: list[list[tuple[int, int]]], domains: list[range], row_box: Box, step_limit: int
) -> int | None:
    """A state holds each row's activity so far, or None once the row cannot be violated."""
    row_count = len(row_box.lower)
    remaining_minimum, remaining_maximum = [0] * row_count, [0] * row_count

    def add_to_remaining(index: int, sign: int) -> None:
        for row, coefficient in columns[index]:
            ends = coefficient * domains[index][0], coefficient * domains[index][-1]
            remaining_minimum[row] += sign * min(ends)
            remaining_maximum[row] += sign * max(ends)

    def extend_state(
        state: tuple[int | None, ...], column: list[tuple[int, int]], value: int
    ) -> tuple[int | None, ...] | None:
        activities = list(state)
        for row, coefficient in column:
            if (activity := activities[row]) is None:
                continue
            activity += coefficient * value
            lowest, highest = activity + remaining_minimum[row], activity + remaining_maximum[row]
            if lowest > row_box.upper[row] or highest < row_box.lower[row]:
                return None
            is_redundant = row_box.lower[row] <= lowest and highest <= row_box.upper[row]
            activities[row] = None if is_redundant else activity
        return tuple(activities)

    for index in range(len(columns)):
        add_to_remaining(index, 1)
    first_state = extend_state((0,) * row_count, [(row, 0) for row in range(row_count)], 0)
    counts = {} if first_state is None else {first_state: 1}
    # Fixed columns go first, while there is only one state.
    for index in sorted(range(len(columns)), key=lambda index: len(domains[index])):
        step_limit -= len(counts) * len(domains[index])
        if step_limit < 0:
            return None
        add_to_remaining(index, -1)
        next_counts: dict[tuple[int | None, ...], int] = defaultdict(int)
        for state, count in counts.items():
            for value in domains[index]:
                if (next_state := extend_state(state, columns[index], value)) is not None:
                    next_counts[next_state] += count
        counts = next_counts
    return sum(counts.values())
