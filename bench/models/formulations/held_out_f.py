"""Held out: do not read or tune on this formulation.

Service network design. Every train is optional, and its load results from routing shipments over
itineraries through classification yards. The load determines the integer locomotive flows. Integer
crew flows circulate between home bases and hotels, with a rest after each train. The witness runs
no train and sends every shipment by road; no capacity derives from it.
"""

import math
from bisect import bisect_left
from collections import Counter, defaultdict
from itertools import pairwise
from random import Random
from typing import NamedTuple

from .model import Column, Model, Terms, make_terms
from .timetable import (
    MAX_CONSIST_SIZE,
    TURNAROUND_MINUTES,
    WEEK_MINUTES,
    DepartureIndex,
    Timetable,
    Train,
    TrainSequence,
)

VARIABLES_PER_TRAIN = 36
TONNES_PER_MEGAWATT = 235
MAX_CREWS_PER_TRAIN = 3
HOME_REST_MINUTES = 12 * 60
HOTEL_REST_MINUTES = 8 * 60
HOTEL_COST_PER_HOUR = 11.5
MAX_WEEKLY_HOURS = 36
CLASSIFICATION_MINUTES = 120
YARD_SHIFT_MINUTES = 8 * 60
WAGONS_PER_YARD_TEAM = 45
MAX_ITINERARY_COUNT = 14
UNSPLITTABLE_PROBABILITY = 0.3

# The station that owns a resource, and the station at which the resource waits.
Location = tuple[int, int]
# The departures by origin and destination.
Lines = dict[int, dict[int, DepartureIndex]]


class Movement(NamedTuple):
    column: Column
    train: Train
    source: Location
    target: Location
    rest_minutes: int


class Loads(NamedTuple):
    """`yard_wagons` is indexed by station and shift."""

    tonnes: dict[Train, Terms]
    meters: dict[Train, Terms]
    yard_wagons: dict[tuple[int, int], Terms]


def add_flow_conservation(
    model: Model, movements: list[Movement], away_cost_per_hour: float = 0
) -> dict[int, Terms]:
    """Add cyclic balance rows, and return each owner's flow across the end of the week."""
    nodes: dict[Location, dict[int, Terms]] = defaultdict(dict)
    for column, train, source, _, _ in movements:
        nodes[source].setdefault(train.departure, []).append((column, -1))
    node_times = {location: sorted(balances) for location, balances in nodes.items()}
    rates = {location: away_cost_per_hour / 60 * (location[0] != location[1]) for location in nodes}
    totals: dict[int, Terms] = defaultdict(list)
    for column, train, _, target, rest_minutes in movements:
        if target not in nodes:
            # No train leaves `target`, so its inflow must be 0.
            model.add_row([(column, 1)], "E")
            continue
        times, ready_time = node_times[target], train.arrival + rest_minutes
        time = times[bisect_left(times, ready_time % WEEK_MINUTES) % len(times)]
        wait = (time - ready_time) % WEEK_MINUTES
        column.cost = round(column.cost + rates[target] * wait, 2)
        nodes[target][time].append((column, 1))
        if week_count := (ready_time + wait) // WEEK_MINUTES:
            totals[target[0]].append((column, week_count))
    for location, times in node_times.items():
        ground = [
            model.add_column(rates[location] * (end - start), 0, None, False)
            for start, end in pairwise([*times, times[0] + WEEK_MINUTES])
        ]
        for index, time in enumerate(times):
            terms = nodes[location][time]
            model.add_row([*terms, (ground[index - 1], 1), (ground[index], -1)], "E")
        totals[location[0]].append((ground[-1], 1))
    return totals


def add_locomotives(
    model: Model, rng: Random, timetable: Timetable, runs: dict[Train, Column]
) -> dict[Train, Terms]:
    """Add a circulation per type, and return the negated hauling capacity of each train."""
    capacities: dict[Train, Terms] = defaultdict(list)
    gradient_factors: dict[tuple[int, int], float] = defaultdict(lambda: rng.uniform(0.7, 1.1))
    for megawatts, cost_per_km, weekly_cost in timetable.types:
        movements = []
        for train in runs:
            column = model.add_column(cost_per_km * train.km, 0, MAX_CONSIST_SIZE)
            factor = gradient_factors[train.origin, train.destination]
            capacities[train].append((column, -round(TONNES_PER_MEGAWATT * megawatts * factor)))
            # The fleet is shared, so all locomotives have owner 0.
            source, target = (0, train.origin), (0, train.destination)
            movements.append(Movement(column, train, source, target, TURNAROUND_MINUTES))
        owned = model.add_column(weekly_cost, 0, math.ceil(len(runs) / 80))
        leased = model.add_column(1.8 * weekly_cost, 0, math.ceil(len(runs) / 40))
        fleet = add_flow_conservation(model, movements)[0]
        model.add_row([*fleet, (owned, -1), (leased, -1)], "L")
    for train, run in runs.items():
        consist = make_terms(column for column, _ in capacities[train])
        model.add_row([*consist, (run, -1)], "G")
        model.add_row([*consist, (run, -MAX_CONSIST_SIZE)], "L")
    return capacities


def add_crews(model: Model, rng: Random, runs: dict[Train, Column]) -> None:
    """Add outbound and homebound crew counts for each train, and the capacity of each base."""
    movements = []
    hours: dict[int, Terms] = defaultdict(list)
    for train, run in runs.items():
        origin, destination = train.origin, train.destination
        paid_hours = round(max(4, 1.5 + train.minutes / 60), 1)
        hotel_cost = HOTEL_COST_PER_HOUR * HOTEL_REST_MINUTES / 60
        outbound = model.add_column(24 * paid_hours + hotel_cost, 0, MAX_CREWS_PER_TRAIN)
        homebound = model.add_column(24 * paid_hours, 0, MAX_CREWS_PER_TRAIN)
        for column, base, rest in (
            (outbound, origin, HOTEL_REST_MINUTES),
            (homebound, destination, HOME_REST_MINUTES),
        ):
            movements.append(Movement(column, train, (base, origin), (base, destination), rest))
            hours[base].append((column, paid_hours))
        crews = make_terms([outbound, homebound])
        model.add_row([*crews, (run, -1)], "G")
        model.add_row([*crews, (run, -MAX_CREWS_PER_TRAIN)], "L")
    departure_counts = Counter(train.origin for train in runs)
    for base, terms in add_flow_conservation(model, movements, HOTEL_COST_PER_HOUR).items():
        crew_count = model.add_column(rng.uniform(1150, 1400), 0, 2 + departure_counts[base] // 11)
        model.add_row([*terms, (crew_count, -1)], "L")
        model.add_row([*hours[base], (crew_count, -MAX_WEEKLY_HOURS)], "L")


def sample_route(rng: Random, lines: Lines, first: Train) -> list[int]:
    """Return a simple path of up to four lines that starts with the line of `first`."""
    route = [first.origin, first.destination]
    for _ in range(rng.choice((0, 1, 1, 1, 2, 2, 3))):
        if options := [station for station in lines[route[-1]] if station not in route]:
            route.append(rng.choice(options))
    return route


def sample_itineraries(rng: Random, lines: Lines, route: list[int]) -> dict[TrainSequence, int]:
    """Map itineraries along `route`, which may bypass one yard, to their transit minutes."""
    routes = [route] + [
        route[:index] + route[index + 1 :]
        for index in range(1, len(route) - 1)
        if route[index + 1] in lines[route[index - 1]]
    ]
    release_time = rng.randrange(WEEK_MINUTES)
    itineraries: dict[TrainSequence, int] = {}
    for _ in range(3 * MAX_ITINERARY_COUNT):
        time, trains = release_time, []
        for origin, destination in pairwise(rng.choice(routes)):
            train = rng.choice(lines[origin][destination].find_departures(origin, time, 3))
            time += (train.departure - time) % WEEK_MINUTES + train.minutes + CLASSIFICATION_MINUTES
            trains.append(train)
        itineraries[tuple(trains)] = time - release_time
        if len(itineraries) == MAX_ITINERARY_COUNT:
            break
    return itineraries


def add_shipment(
    model: Model,
    rng: Random,
    itineraries: dict[TrainSequence, int],
    runs: dict[Train, Column],
    loads: Loads,
) -> None:
    """Add the fraction of a shipment on each itinerary and by road, and extend `loads`."""
    wagon_count = round(rng.triangular(2, 18, 4))
    tonnes = wagon_count * rng.choice((24, 55, 68, 80, 90))
    meters = wagon_count * rng.choice((14, 17, 20, 26))
    is_unsplittable = rng.random() < UNSPLITTABLE_PROBABILITY
    hourly_cost = rng.uniform(0.8, 3.2)
    distances = {trains: sum(train.km for train in trains) for trains in itineraries}
    road_cost = wagon_count * (380 + 3.4 * min(distances.values()))
    fractions = [model.add_column(road_cost, 1, 1, False)]
    by_first_train: dict[Train, list[Column]] = defaultdict(list)
    for trains, minutes in itineraries.items():
        cost = wagon_count * (hourly_cost * minutes / 60 + 18 * (len(trains) - 1))
        column = model.add_column(cost + 0.004 * tonnes * distances[trains], 0, 1, is_unsplittable)
        fractions.append(column)
        by_first_train[trains[0]].append(column)
        for train in trains:
            loads.tonnes[train].append((column, tonnes))
            loads.meters[train].append((column, meters))
        for train in trains[:-1]:
            shift = train.arrival % WEEK_MINUTES // YARD_SHIFT_MINUTES
            loads.yard_wagons[train.destination, shift].append((column, wagon_count))
    model.add_row(make_terms(fractions), "E", 1)
    for train, columns in by_first_train.items():
        model.add_row([*make_terms(columns), (runs[train], -1)], "L")


def build_model(rng: Random, variable_count: int) -> Model:
    model = Model()
    timetable = Timetable(rng, variable_count // VARIABLES_PER_TRAIN, type_count=2)
    runs = {
        train: model.add_column(220 + train.km * rng.uniform(2.4, 3.6), 0)
        for train in timetable.trains
    }
    add_crews(model, rng, runs)
    loads = Loads(
        tonnes=add_locomotives(model, rng, timetable, runs),
        meters={train: [(run, -rng.choice((550, 650, 700)))] for train, run in runs.items()},
        yard_wagons={},
    )
    lines: Lines = {}
    for station, trains in timetable.departures.by_station.items():
        lines[station] = {
            neighbor: DepartureIndex(train for train in trains if train.destination == neighbor)
            for neighbor in sorted({train.destination for train in trains})
        }
        for shift in range(WEEK_MINUTES // YARD_SHIFT_MINUTES):
            team_count = model.add_column(640 if shift % 3 else 790, 0, 4)
            loads.yard_wagons[station, shift] = [(team_count, -WAGONS_PER_YARD_TEAM)]
    while len(model.columns) < variable_count:
        route = sample_route(rng, lines, rng.choice(timetable.trains))
        add_shipment(model, rng, sample_itineraries(rng, lines, route), runs, loads)
    for terms in (*loads.tonnes.values(), *loads.meters.values(), *loads.yard_wagons.values()):
        model.add_row(terms, "L")
    return model
