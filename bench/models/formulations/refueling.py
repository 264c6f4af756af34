"""Locomotive routes with refueling, and rosters of individual drivers.

Set partitioning of trains into locomotive routes between service stops, with a fuel range, service
bays and fuel purchases. Rosters assign duties to individual drivers under rest, hour and license
rules. Every train and duty must be covered; there are no slack columns for them.
"""

import math
from collections import defaultdict
from random import Random

from .circulation import Arc, add_circulation
from .duties import compute_paid_hours, is_night_duty, partition_trains, sample_duty_cost
from .model import Column, Model, Terms, compute_activity, make_terms
from .timetable import (
    DAY_MINUTES,
    TURNAROUND_MINUTES,
    WEEK_MINUTES,
    Timetable,
    Train,
    TrainSequence,
    compute_span,
)

VARIABLES_PER_TRAIN = 11
FUEL_RANGE_KM = (750, 950)
SERVICE_MINUTES = 150
SERVICES_PER_BAY_DAY = 3
REST_MINUTES = 660
CONTRACT_HOURS = 36
MAX_HOURS = 50
MAX_NIGHT_DUTIES = 3
CANDIDATE_DRIVER_COUNT = 7

Route = tuple[int, TrainSequence]


def blocks_start(duty: TrainSequence, other: TrainSequence) -> bool:
    """Return whether `other` starts during `duty` or the rest period after it."""
    offset = (other[0].departure - duty[0].departure) % WEEK_MINUTES
    return offset < (duty[-1].arrival - duty[0].departure) % WEEK_MINUTES + REST_MINUTES


def can_add_duty(roster: list[TrainSequence], duty: TrainSequence) -> bool:
    return (
        not any(blocks_start(duty, other) or blocks_start(other, duty) for other in roster)
        and sum(map(compute_paid_hours, [*roster, duty])) <= MAX_HOURS
        and sum(map(is_night_duty, [*roster, duty])) <= MAX_NIGHT_DUTIES
    )


def add_driver_rows(model: Model, assignments: dict[TrainSequence, Column], salary: float) -> None:
    hours: Terms = [(column, compute_paid_hours(duty)) for duty, column in assignments.items()]
    planted_hours = compute_activity(hours)
    employed = model.add_column(salary, planted_hours > 0)
    planted_overtime = round(max(0, planted_hours - CONTRACT_HOURS), 2)
    overtime = model.add_column(31.4, planted_overtime, MAX_HOURS - CONTRACT_HOURS, False)
    model.add_row([*hours, (employed, -CONTRACT_HOURS), (overtime, -1)], "L")
    nights = [column for duty, column in assignments.items() if is_night_duty(duty)]
    if len(nights) > MAX_NIGHT_DUTIES:
        model.add_row(make_terms(nights), "L", MAX_NIGHT_DUTIES)
    cliques = dict.fromkeys(
        frozenset(duty for duty in assignments if blocks_start(duty, other))
        for other in assignments
    )
    for clique in cliques:
        if not any(clique < other for other in cliques):
            terms = make_terms(assignments[duty] for duty in clique)
            model.add_row([*terms, (employed, -1)], "L")


def add_depot_rosters(
    model: Model, rng: Random, duties: list[TrainSequence], licenses: dict[Train, Terms]
) -> None:
    """Add one depot's drivers, and append those licensed for type 1 to `licenses`."""
    rosters: list[list[TrainSequence]] = []
    for duty in rng.sample(duties, len(duties)):
        roster = next((roster for roster in rosters if can_add_duty(roster, duty)), None)
        if roster is None:
            rosters.append([duty])
        else:
            roster.append(duty)
    rosters += [[] for _ in range(1 + len(rosters) // 8)]
    cover: dict[TrainSequence, Terms] = defaultdict(list)
    sample_size = min(len(duties), math.ceil(CANDIDATE_DRIVER_COUNT * len(duties) / len(rosters)))
    for roster in rosters:
        # A license applies to one locomotive type on one line.
        lines = {
            (train.origin, train.destination): True
            for duty in roster
            for train in duty
            if train.planted_type == 1
        }
        assignments = {}
        for duty in dict.fromkeys(roster + rng.sample(duties, sample_size)):
            column = model.add_column(0.4 * sample_duty_cost(rng, duty), duty in roster)
            assignments[duty] = column
            cover[duty].append((column, 1))
            for train in duty:
                if lines.setdefault((train.origin, train.destination), rng.random() < 0.7):
                    licenses[train].append((column, -1))
        add_driver_rows(model, assignments, rng.uniform(1050, 1400))
    for terms in cover.values():
        model.add_row(terms, "E", 1)


def is_within_range(type_index: int, trains: TrainSequence) -> bool:
    return sum(train.km for train in trains) <= FUEL_RANGE_KM[type_index]


def sample_routes(rng: Random, timetable: Timetable, column_count: int) -> dict[Route, bool]:
    """Map routes to their witness values. `column_count` includes their ground arcs."""
    routes: dict[Route, bool] = {}
    for rotation in timetable.rotations:
        type_index, trains = rotation[0].planted_type, rotation[:1]
        for train in rotation[1:]:
            if not is_within_range(type_index, (*trains, train)) or rng.random() < 0.1:
                routes[type_index, trains] = True
                trains = ()
            trains += (train,)
        routes[type_index, trains] = True
    for train in timetable.trains:
        routes.setdefault((rng.randrange(len(timetable.types)), (train,)), False)
    starts = {(type_index, trains[0]) for type_index, trains in routes}
    while len(routes) + len(starts) < column_count:
        type_index, trains = rng.randrange(len(timetable.types)), (rng.choice(timetable.trains),)
        for _ in range(rng.randint(1, 10)):
            train = rng.choice(timetable.find_successors(trains[-1], TURNAROUND_MINUTES, 3))
            extended = (*trains, train)
            if compute_span(extended) >= WEEK_MINUTES or not is_within_range(type_index, extended):
                break
            trains = extended
        routes.setdefault((type_index, trains), False)
        starts.add((type_index, trains[0]))
    return routes


def build_model(rng: Random, variable_count: int) -> Model:
    model = Model()
    timetable = Timetable(rng, variable_count // VARIABLES_PER_TRAIN, type_count=2)
    depots: dict[int, list[TrainSequence]] = defaultdict(list)
    for duty in partition_trains(timetable):
        depots[duty[0].origin].append(duty)
    licenses: dict[Train, Terms] = defaultdict(list)
    for duties in depots.values():
        add_depot_rosters(model, rng, duties, licenses)

    arcs: list[list[Arc]] = [[] for _ in timetable.types]
    cover: dict[Train, Terms] = defaultdict(list)
    fuel: dict[int, Terms] = defaultdict(list)
    services: dict[int, dict[int, Terms]] = defaultdict(lambda: defaultdict(list))
    routes = sample_routes(rng, timetable, variable_count - len(model.columns) - 3 * len(depots))
    for (type_index, trains), is_planted in routes.items():
        locomotive = timetable.types[type_index]
        km = sum(train.km for train in trains)
        deficit = sum(max(0, train.megawatts - locomotive.megawatts) * train.km for train in trains)
        column = model.add_column(310 + 0.5 * locomotive.cost_per_km * km + deficit, is_planted)
        arcs[type_index].append(Arc(column, trains, SERVICE_MINUTES))
        station = trains[-1].destination
        fuel[station].append((column, round(0.0011 * locomotive.megawatts * km, 2)))
        services[station][trains[-1].arrival % WEEK_MINUTES // DAY_MINUTES].append((column, 1))
        for train in trains:
            cover[train].append((column, 1))
            if type_index == 1:
                licenses[train].append((column, 1))
    for type_arcs, locomotive in zip(arcs, timetable.types, strict=True):
        add_circulation(model, type_arcs, locomotive.weekly_cost, margin=0.25)
    for terms in cover.values():
        model.add_row(terms, "E", 1)
    for terms in licenses.values():
        model.add_row(terms, "L")
    for station, days in services.items():
        bay_count = math.ceil(max(map(compute_activity, days.values())) / SERVICES_PER_BAY_DAY)
        bays = model.add_column(rng.uniform(1400, 2600), bay_count, 2 * bay_count + 1)
        for terms in days.values():
            model.add_row([*terms, (bays, -SERVICES_PER_BAY_DAY)], "L")
        kiloliters = round(compute_activity(fuel[station]), 2)
        purchase = model.add_column(rng.uniform(780, 960), kiloliters, 1.5 * kiloliters + 10, False)
        model.add_row([*fuel[station], (purchase, -1)], "L")
    return model
