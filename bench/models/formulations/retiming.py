"""Continuous departure shifts, with big-M rows for locomotive and crew connections and headways.

A crew's elapsed time is a continuous label of each train (Miller-Tucker-Zemlin). Each station has a
limited number of duty starts. There are no slack columns.
"""

from collections import defaultdict
from itertools import pairwise
from random import Random

from .connections import add_assignment_rows, count_week_ends, sample_locomotive_connections
from .duties import MAX_SPAN_MINUTES, MIN_TRANSFER_MINUTES, partition_trains
from .model import Column, Model, Terms
from .timetable import TURNAROUND_MINUTES, Timetable, Train, compute_span, compute_wait

VARIABLES_PER_TRAIN = 14
# A departure shift lies between 0 and MAX_SHIFT_MINUTES; the timetable has half of that.
MAX_SHIFT_MINUTES = 40
HEADWAY_MINUTES = 8


def add_precedence_row(
    model: Model, shifts: tuple[Column, Column], arc: Column, spare_minutes: int
) -> None:
    """If `arc` is 1, the first shift exceeds the second by at most `spare_minutes`."""
    if spare_minutes < MAX_SHIFT_MINUTES:
        big_m = 10 * MAX_SHIFT_MINUTES
        model.add_row([(shifts[0], 1), (shifts[1], -1), (arc, big_m)], "L", spare_minutes + big_m)


def add_headways(model: Model, shifts: dict[Train, Column]) -> None:
    lines: dict[tuple[int, int], list[Train]] = defaultdict(list)
    for train in sorted(shifts, key=lambda train: train.departure):
        lines[train.origin, train.destination].append(train)
    big_m = 3 * MAX_SHIFT_MINUTES
    for first, second in (pair for trains in lines.values() for pair in pairwise(trains)):
        offset = second.departure - first.departure
        if HEADWAY_MINUTES <= offset < MAX_SHIFT_MINUTES + HEADWAY_MINUTES:
            terms = [(shifts[second], 1.0), (shifts[first], -1), (model.add_column(5, 0), big_m)]
            model.add_row(terms, "G", HEADWAY_MINUTES - offset)
            model.add_row(terms, "L", big_m - HEADWAY_MINUTES - offset)


def add_crews(model: Model, timetable: Timetable, shifts: dict[Train, Column]) -> None:
    labels: dict[Train, Column] = {}
    connections: dict[tuple[Train, Train], bool] = {}
    incoming: dict[Train, Terms] = defaultdict(list)
    outgoing: dict[Train, Terms] = defaultdict(list)
    starts: dict[int, Terms] = defaultdict(list)
    for duty in partition_trains(timetable):
        connections |= dict.fromkeys(pairwise(duty), True)
        for index, train in enumerate(duty):
            elapsed = compute_span(duty[: index + 1]) - train.minutes
            labels[train] = model.add_column(0, elapsed, MAX_SPAN_MINUTES - train.minutes, False)
            incoming[train].append((model.add_column(420, index == 0), 1))
            starts[train.origin].append(incoming[train][0])
    for first in timetable.trains:
        for second in timetable.find_successors(first, -10, 5):
            connections.setdefault((first, second), False)
    for (first, second), is_planted in connections.items():
        wait = compute_wait(first, second, -10)
        if first.minutes + wait + second.minutes <= MAX_SPAN_MINUTES:
            arc = model.add_column(0.6 * abs(wait), is_planted)
            outgoing[first].append((arc, 1))
            incoming[second].append((arc, 1))
            terms = [(labels[first], 1.0), (labels[second], -1), (arc, 2 * MAX_SPAN_MINUTES)]
            model.add_row(terms, "L", 2 * MAX_SPAN_MINUTES - first.minutes - wait)
            add_precedence_row(
                model, (shifts[first], shifts[second]), arc, wait - MIN_TRANSFER_MINUTES
            )
    for terms in incoming.values():
        model.add_row(terms, "E", 1)
    for terms in outgoing.values():
        model.add_row(terms, "L", 1)
    for terms in starts.values():
        model.add_capacity_row(terms, margin=0.15)


def build_model(rng: Random, variable_count: int) -> Model:
    model = Model()
    timetable = Timetable(rng, variable_count // VARIABLES_PER_TRAIN, type_count=1)
    shifts = {
        train: model.add_column(rng.random(), MAX_SHIFT_MINUTES / 2, MAX_SHIFT_MINUTES, False)
        for train in timetable.trains
    }
    add_headways(model, shifts)
    add_crews(model, timetable, shifts)
    connections = sorted(
        sample_locomotive_connections(timetable, VARIABLES_PER_TRAIN, 0).items(),
        key=lambda item: (not item[1], compute_wait(*item[0])),
    )
    arcs, fleet = [], Terms()
    for (first, second), is_planted in connections[: variable_count - len(model.columns)]:
        wait, week_count = compute_wait(first, second), count_week_ends(first, second, 0)
        arc = model.add_column(0.1 * wait + week_count * timetable.types[0].weekly_cost, is_planted)
        arcs.append(((first, second), arc))
        fleet.append((arc, week_count))
        spare_minutes = wait - min(TURNAROUND_MINUTES, wait if is_planted else TURNAROUND_MINUTES)
        add_precedence_row(model, (shifts[first], shifts[second]), arc, spare_minutes)
    add_assignment_rows(model, arcs)
    model.add_capacity_row(fleet, margin=0.05)
    return model
