"""Maintenance routing: the distance since the last service is a continuous flow on binary arcs.

Workshops have daily capacities, and crew duties cover the trains. There are no slack columns.
"""

from collections import defaultdict
from random import Random

from .connections import add_assignment_rows, count_week_ends, sample_locomotive_connections
from .duties import sample_duties, sample_duty_cost
from .model import Model, Terms
from .timetable import DAY_MINUTES, TURNAROUND_MINUTES, Timetable, Train, compute_wait

VARIABLES_PER_TRAIN = 18
MAX_KM = 1800
SERVICE_MINUTES = 150
SUCCESSOR_COUNT = 5


def plant_services(timetable: Timetable) -> tuple[dict[Train, int], set[Train]]:
    """Return the distance at the arrival of each train, and the trains that a service follows."""
    distances, serviced = {}, set()
    for rotation in timetable.rotations:
        distance = 0
        for train, following in zip(rotation, (*rotation[1:], None), strict=True):
            distance = distances[train] = distance + round(train.km)
            is_due = train.destination % 3 == 0 and distance > 0.6 * MAX_KM
            if is_due or not following or distance + round(following.km) > MAX_KM:
                serviced.add(train)
                distance = 0
    return distances, serviced


def build_model(rng: Random, variable_count: int) -> Model:
    model = Model()
    timetable = Timetable(rng, variable_count // VARIABLES_PER_TRAIN, type_count=1)
    distances, serviced = plant_services(timetable)
    options = {
        (connection, is_planted and connection[0] in serviced): is_planted
        for connection, is_planted in sample_locomotive_connections(
            timetable, SUCCESSOR_COUNT
        ).items()
    }
    for first in timetable.trains:
        if first.destination % 3 == 0:
            for second in timetable.find_successors(first, SERVICE_MINUTES, 3):
                options.setdefault(((first, second), True), False)
    arcs, fleet = [], Terms()
    balances: dict[Train, Terms] = defaultdict(list)
    workshops: dict[tuple[int, int], Terms] = defaultdict(list)
    for ((first, second), is_service), is_planted in options.items():
        week_count = count_week_ends(first, second)
        cost = 0.1 * compute_wait(first, second, TURNAROUND_MINUTES) + 900 * is_service
        arc = model.add_column(cost + week_count * timetable.types[0].weekly_cost, is_planted)
        flow = model.add_column(0, is_planted * distances[first], None, False)
        model.add_row([(flow, 1), (arc, -MAX_KM)], "L")
        arcs.append(((first, second), arc))
        fleet.append((arc, week_count))
        balances[first].append((flow, 1))
        if is_service:
            workshops[first.destination, first.departure // DAY_MINUTES].append((arc, 1))
        else:
            balances[second].append((flow, -1))
    add_assignment_rows(model, arcs)
    for train, terms in balances.items():
        model.add_row(terms, "E", round(train.km))
    for terms in workshops.values():
        model.add_capacity_row(terms, margin=0.4)
    model.add_capacity_row(fleet, margin=0.05)

    cover: dict[Train, Terms] = defaultdict(list)
    duty_count = variable_count - len(model.columns)
    for duty, is_planted in sample_duties(rng, timetable, duty_count).items():
        column = model.add_column(sample_duty_cost(rng, duty), is_planted)
        for train in duty:
            cover[train].append((column, 1))
    for terms in cover.values():
        model.add_row(terms, "G", 1)
    return model
