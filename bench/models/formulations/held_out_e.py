"""Held out: do not read or tune on this formulation.

Individual locomotives are assigned to tours from their home depot, with a light move back where
necessary. Clique rows exclude overlapping tours and inspections, and each locomotive has a daily
counter of the distance since its last inspection. Driver groups have integer shift counts, and
drive only on lines for which they have or acquire route knowledge. The witness subcontracts every
train; no capacity derives from it.
"""

import math
from collections import defaultdict
from dataclasses import dataclass, field
from random import Random
from typing import NamedTuple

from .model import Column, Model, Terms, make_terms
from .timetable import (
    DAY_MINUTES,
    TURNAROUND_MINUTES,
    WEEK_MINUTES,
    LocomotiveType,
    Timetable,
    Train,
    TrainSequence,
    compute_span,
)

VARIABLES_PER_TRAIN = 28
DAY_COUNT = 7
MEGAWATT_HOURS_PER_LOCOMOTIVE = 120
LOCOMOTIVES_PER_TOUR = 5
MAX_TOUR_MINUTES = 20 * 60
INSPECTION_INTERVAL_KM = 5000
INSPECTION_MINUTES = 8 * 60
GROUPS_PER_DEPOT = 2
# A shift lasts two periods.
PERIOD_MINUTES = 4 * 60
SHIFTS_PER_DRIVER = 5
MAX_GROUP_SIZE = 14


class Interval(NamedTuple):
    """`column` occupies a resource for `minutes` from `start`, modulo the week."""

    column: Column
    start: int
    minutes: int


@dataclass
class Locomotive:
    locomotive_type: LocomotiveType
    intervals: list[Interval] = field(default_factory=list)
    daily_km: dict[int, Terms] = field(default_factory=lambda: defaultdict(list))


def find_active_columns(intervals: list[Interval], time: int) -> list[Column]:
    return [item.column for item in intervals if (time - item.start) % WEEK_MINUTES < item.minutes]


def find_clique_times(intervals: list[Interval]) -> list[int]:
    """Return the start times whose next event, in cyclic order, is the end of an interval."""
    events = sorted(
        [(item.start % WEEK_MINUTES, True) for item in intervals]
        + [((item.start + item.minutes) % WEEK_MINUTES, False) for item in intervals]
    )
    return [
        time
        for index, (time, is_start) in enumerate(events)
        if is_start and not events[(index + 1) % len(events)][1]
    ]


def add_driver_group(model: Model, rng: Random, intervals: list[Interval]) -> Column:
    """Add shifts that cover `intervals` at all times, and return the driver count column."""
    period_starts = range(0, WEEK_MINUTES, PERIOD_MINUTES)
    shifts = []
    for start in period_starts:
        is_night = not 4 * 60 <= start % DAY_MINUTES < 20 * 60
        allowance = 45 + 70 * is_night + 95 * (start >= 5 * DAY_MINUTES)
        shifts.append(model.add_column(allowance, 0, 6))
    for time in sorted({*period_starts, *(item.start % WEEK_MINUTES for item in intervals)}):
        if active := find_active_columns(intervals, time):
            period = time // PERIOD_MINUTES
            on_duty = make_terms([shifts[period - 1], shifts[period]], -1)
            model.add_row(make_terms(active) + on_duty, "L")
    driver_count = model.add_column(rng.uniform(1650, 1900), 0, MAX_GROUP_SIZE)
    overtime = model.add_column(520, 0, None, False)
    model.add_row([*make_terms(shifts), (driver_count, -SHIFTS_PER_DRIVER), (overtime, -1)], "L")
    model.add_row([(overtime, 1), (driver_count, -0.6)], "L")
    for period in range(len(shifts)):
        # With 12 hours of rest, a driver starts at most one shift in five consecutive periods.
        window = make_terms(shifts[period - offset] for offset in range(5))
        model.add_row([*window, (driver_count, -1)], "L")
    return driver_count


def add_drivers(model: Model, rng: Random, subcontracts: dict[Train, Column]) -> None:
    """Assign each train to a group at one of its terminals. Drivers travel one way by taxi."""
    cover = {train: [column] for train, column in subcontracts.items()}
    depots: dict[int, dict[int, list[Train]]] = defaultdict(lambda: defaultdict(list))
    for train in subcontracts:
        depots[train.origin][train.destination].append(train)
        depots[train.destination][train.origin].append(train)
    for depot, lines in depots.items():
        trainings, driver_counts = [], []
        for group_index in range(GROUPS_PER_DEPOT):
            intervals = []
            for line_index, trains in enumerate(lines.values()):
                needs_training = line_index % GROUPS_PER_DEPOT != group_index
                if needs_training:
                    trainings.append(model.add_column(600 + 9 * trains[0].km, 0))
                taxi_cost = trains[0].km * rng.uniform(0.7, 1.1)
                taxi_minutes = round(0.7 * trains[0].km)
                for train in trains:
                    column = model.add_column(taxi_cost, 0)
                    cover[train].append(column)
                    start = train.departure - (0 if train.origin == depot else taxi_minutes)
                    intervals.append(Interval(column, start, train.minutes + taxi_minutes))
                    if needs_training:
                        model.add_row([(column, 1), (trainings[-1], -1)], "L")
            driver_counts.append(add_driver_group(model, rng, intervals))
        model.add_row(make_terms(trainings), "L", 2)
        model.add_row(make_terms(driver_counts), "L", rng.randint(18, 24))
    for columns in cover.values():
        model.add_row(make_terms(columns), "E", 1)


def sample_fleets(rng: Random, timetable: Timetable) -> dict[int, list[Locomotive]]:
    """Return the locomotives of each depot, in proportion to its departing megawatt hours."""
    workloads: dict[int, float] = defaultdict(float)
    for train in timetable.trains:
        workloads[train.origin] += train.megawatts * train.minutes / 60
    return {
        depot: [
            Locomotive(rng.choice(timetable.types))
            for _ in range(2 + math.ceil(workload / MEGAWATT_HOURS_PER_LOCOMOTIVE))
        ]
        for depot, workload in workloads.items()
    }


def sample_tour(
    rng: Random, timetable: Timetable, first: Train, line_km: dict[tuple[int, int], float]
) -> TrainSequence:
    """Return a sequence from `first` that ends at its origin or at an adjacent station."""
    tour: TrainSequence = (first,)
    for _ in range(rng.randint(0, 6)):
        options = [
            train
            for train in timetable.find_successors(tour[-1], TURNAROUND_MINUTES, 6)
            if (first.origin, train.destination) in line_km
            and compute_span((*tour, train)) <= MAX_TOUR_MINUTES
        ]
        if not options:
            break
        weights = [4 if train.destination == first.origin else 1 for train in options]
        tour += tuple(rng.choices(options, weights))
    return tour


def add_tours(
    model: Model,
    rng: Random,
    timetable: Timetable,
    fleets: dict[int, list[Locomotive]],
    column_limit: int,
) -> dict[Train, Terms]:
    """Add tour assignments up to `column_limit` columns, and return the power of each train."""
    line_km = {(depot, depot): 0.0 for depot in fleets}
    for train in timetable.trains:
        line_km[train.origin, train.destination] = train.km
        line_km[train.destination, train.origin] = train.km
    power: dict[Train, Terms] = {train: [] for train in timetable.trains}
    tours: set[TrainSequence] = set()
    for first in timetable.trains * 50:
        if len(model.columns) >= column_limit:
            break
        tour = sample_tour(rng, timetable, first, line_km)
        if tour in tours:
            continue
        tours.add(tour)
        # A light move runs at 75 km/h, and pays for a train path and a contract driver.
        light_km = line_km[first.origin, tour[-1].destination]
        light_cost = 140 + 2.3 * light_km if light_km else 0
        minutes = compute_span(tour) + round(0.8 * light_km) + TURNAROUND_MINUTES
        km = round(light_km + sum(train.km for train in tour))
        fleet = fleets[first.origin]
        for locomotive in rng.sample(fleet, min(len(fleet), LOCOMOTIVES_PER_TOUR)):
            megawatts, cost_per_km, _ = locomotive.locomotive_type
            column = model.add_column(km * cost_per_km + light_cost, 0)
            locomotive.intervals.append(Interval(column, first.departure, minutes))
            locomotive.daily_km[first.departure // DAY_MINUTES].append((column, km))
            for train in tour:
                power[train].append((column, min(megawatts, train.megawatts)))
    return power


def add_depot(model: Model, rng: Random, fleet: list[Locomotive]) -> None:
    """Add inspections, distance counters and clique rows for `fleet`, and the workshop capacity."""
    inspections: list[list[Column]] = [[] for _ in range(DAY_COUNT)]
    for locomotive in fleet:
        in_service = model.add_column(locomotive.locomotive_type.weekly_cost, 0)
        previous: Terms = [(in_service, rng.randrange(INSPECTION_INTERVAL_KM))]
        for day in range(DAY_COUNT):
            inspection = model.add_column(780 if day < 5 else 1090, 0)
            inspections[day].append(inspection)
            locomotive.intervals.append(Interval(inspection, day * DAY_MINUTES, INSPECTION_MINUTES))
            # The final counter value pays its share of the next week's inspection.
            cost_per_km = 0.12 if day == DAY_COUNT - 1 else 0
            counter = model.add_column(cost_per_km, 0, INSPECTION_INTERVAL_KM, False)
            terms: Terms = [*locomotive.daily_km[day], (counter, -1)]
            model.add_row(terms, "L")
            model.add_row([*terms, *previous, (inspection, -INSPECTION_INTERVAL_KM)], "L")
            previous = [(counter, 1)]
        for time in find_clique_times(locomotive.intervals):
            clique = find_active_columns(locomotive.intervals, time)
            model.add_row([*make_terms(clique), (in_service, -1)], "L")
    for columns in inspections:
        model.add_row(make_terms(columns), "L", math.ceil(len(fleet) / 8))


def build_model(rng: Random, variable_count: int) -> Model:
    model = Model()
    timetable = Timetable(rng, variable_count // VARIABLES_PER_TRAIN, type_count=3)
    subcontracts = {
        train: model.add_column(3200 + train.km * (16 + 4.5 * train.megawatts), 1)
        for train in timetable.trains
    }
    add_drivers(model, rng, subcontracts)
    fleets = sample_fleets(rng, timetable)
    depot_column_count = (1 + 2 * DAY_COUNT) * sum(map(len, fleets.values()))
    power = add_tours(model, rng, timetable, fleets, variable_count - depot_column_count)
    for train, terms in power.items():
        model.add_row([*terms, (subcontracts[train], train.megawatts)], "G", train.megawatts)
    for fleet in fleets.values():
        add_depot(model, rng, fleet)
    return model
