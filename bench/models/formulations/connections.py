"""Train-to-train connections, of which each train has one incoming and one outgoing."""

from collections import defaultdict

from .model import Column, Model, Terms
from .timetable import TURNAROUND_MINUTES, WEEK_MINUTES, Timetable, Train, compute_wait

Connection = tuple[Train, Train]


def sample_locomotive_connections(
    timetable: Timetable, successor_count: int, min_wait: int = TURNAROUND_MINUTES
) -> dict[Connection, bool]:
    """Map the planted connections, and those to the next departures, to their witness values."""
    connections = {
        (train, rotation[(index + 1) % len(rotation)]): True
        for rotation in timetable.rotations
        for index, train in enumerate(rotation)
    }
    for first in timetable.trains:
        for second in timetable.find_successors(first, min_wait, successor_count):
            connections.setdefault((first, second), False)
    return connections


def count_week_ends(first: Train, second: Train, min_wait: int = TURNAROUND_MINUTES) -> int:
    """Return the number of week ends between the departures of `first` and `second`."""
    return (first.arrival + compute_wait(first, second, min_wait)) // WEEK_MINUTES


def add_assignment_rows(model: Model, arcs: list[tuple[Connection, Column]]) -> None:
    for end in (0, 1):
        rows: dict[Train, Terms] = defaultdict(list)
        for connection, column in arcs:
            rows[connection[end]].append((column, 1))
        for terms in rows.values():
            model.add_row(terms, "E", 1)
