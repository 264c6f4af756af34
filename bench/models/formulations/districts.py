"""Crew districts and integer locomotive flows.

Crew connection networks per district, with rest rules, taxi deadheads and FIFO calling. Optional
light-engine runs move locomotives and require a crew. There are no slack columns.
"""

from collections import defaultdict
from dataclasses import replace
from itertools import pairwise
from random import Random
from typing import NamedTuple

from .circulation import Arc, add_circulation
from .model import Column, Model, Terms
from .timetable import (
    MAX_CONSIST_SIZE,
    WEEK_MINUTES,
    DepartureIndex,
    Timetable,
    Train,
    compute_wait,
)

VARIABLES_PER_TRAIN = 17
HOME_REST_MINUTES = 720
AWAY_REST_MINUTES = 480
DETENTION_THRESHOLD_MINUTES = 960


class Connection(NamedTuple):
    first: Train
    second: Train
    wait: int

    @property
    def is_deadhead(self) -> bool:
        return self.first.destination != self.second.origin


def get_district(train: Train) -> tuple[int, int]:
    """Return the home terminal and the away terminal."""
    return min(train.origin, train.destination), max(train.origin, train.destination)


def compute_min_wait(train: Train, terminal: int) -> int:
    rest = HOME_REST_MINUTES if terminal == get_district(train)[0] else AWAY_REST_MINUTES
    return rest + (0 if terminal == train.destination else round(20 + train.km))


def match_fifo(arrivals: list[Train], departures: list[Train], terminal: int) -> list[Connection]:
    """Match in cyclic order, with the smallest index shift that satisfies the rest rules."""
    ready_times = {
        train: (train.arrival + compute_min_wait(train, terminal)) % WEEK_MINUTES
        for train in arrivals
    }
    arrivals = sorted(arrivals, key=ready_times.__getitem__)
    shift = 0
    while True:
        connections = []
        for rank, first in enumerate(arrivals):
            week, index = divmod(rank + shift, len(departures))
            idle = departures[index].departure + week * WEEK_MINUTES - ready_times[first]
            if idle < 0:
                break
            wait = compute_min_wait(first, terminal) + idle
            connections.append(Connection(first, departures[index], wait))
        else:
            return connections
        shift += 1


def sample_connections(rng: Random, trains: list[Train], count: int) -> dict[Connection, bool]:
    """Map up to `count` connections to whether they are in the witness."""
    districts: dict[tuple[int, int], list[Train]] = defaultdict(list)
    for train in trains:
        districts[get_district(train)].append(train)
    connections: dict[Connection, bool] = {}
    candidates = []
    for (home, away), members in districts.items():
        required = [train for train in members if train.planted_count]
        required.sort(key=lambda train: (train.destination, rng.random()))
        departures = DepartureIndex(required).by_station
        split = len(departures[home])
        for terminal, arrivals in ((home, required[:split]), (away, required[split:])):
            connections |= dict.fromkeys(match_fifo(arrivals, departures[terminal], terminal), True)
        index = DepartureIndex(members)
        for first in members:
            for terminal in (home, away):
                min_wait = compute_min_wait(first, terminal)
                options = index.find_departures(terminal, first.arrival + min_wait, 10)
                for rank, second in enumerate(options):
                    connection = Connection(first, second, compute_wait(first, second, min_wait))
                    priority = (rank + rng.random()) * (4 if connection.is_deadhead else 1)
                    candidates.append((priority, connection))
    for _, connection in sorted(candidates, key=lambda candidate: candidate[0]):
        if len(connections) >= count:
            break
        connections.setdefault(connection, False)
    return connections


def add_fifo_rows(model: Model, outgoing: dict[Train, list[tuple[Connection, Column]]]) -> None:
    """Of two consecutive arrivals that both rest at a terminal, the earlier departs first."""
    queues: dict[tuple[int, int], list[Train]] = defaultdict(list)
    for train in sorted(outgoing, key=lambda train: train.arrival % WEEK_MINUTES):
        if train.planted_count:
            queues[train.origin, train.destination].append(train)
    for queue in queues.values():
        for earlier, later in pairwise(queue):
            offset = (later.arrival - earlier.arrival) % WEEK_MINUTES
            terms: Terms = [
                (column, arc.wait) for arc, column in outgoing[earlier] if not arc.is_deadhead
            ]
            if offset and terms:
                big_m = max(wait for _, wait in terms)
                for arc, column in outgoing[later]:
                    terms.append((column, -big_m if arc.is_deadhead else -offset - arc.wait))
                model.add_row(terms, "L")


def build_model(rng: Random, variable_count: int) -> Model:
    model = Model()
    timetable = Timetable(rng, variable_count // VARIABLES_PER_TRAIN, type_count=3)
    light_runs = {}
    for train in rng.sample(timetable.trains, len(timetable.trains) // 6):
        run = replace(train, departure=rng.randrange(WEEK_MINUTES), planted_count=0)
        light_runs[run] = model.add_column(40 + 0.9 * run.km, 0)
    trains = [*timetable.trains, *light_runs]
    power: dict[Train, Terms] = defaultdict(list)
    consists: dict[Train, Terms] = defaultdict(list)
    for index, locomotive in enumerate(timetable.types):
        arcs = []
        for train in trains:
            cost = locomotive.cost_per_km * train.km * (0.4 if train in light_runs else 1)
            flow = model.add_column(cost, train.get_planted_count(index), MAX_CONSIST_SIZE)
            arcs.append(Arc(flow, (train,)))
            power[train].append((flow, locomotive.megawatts))
            consists[train].append((flow, 1))
        add_circulation(model, arcs, locomotive.weekly_cost, margin=0.05)

    outgoing: dict[Train, list[tuple[Connection, Column]]] = defaultdict(list)
    incoming: dict[Train, Terms] = defaultdict(list)
    resources: dict[tuple[int, str], Terms] = defaultdict(list)
    connections = sample_connections(rng, trains, variable_count - len(model.columns))
    for connection, is_planted in connections.items():
        first, second, wait = connection
        home, away = get_district(first)
        week_count = (first.arrival + wait) // WEEK_MINUTES
        cost = 0.97 * first.minutes + 1180.5 * week_count
        if connection.is_deadhead:
            cost += 85 + 2.15 * first.km
        if second.origin == away:
            cost += 92.5 + 0.64 * max(0, wait - DETENTION_THRESHOLD_MINUTES)
        column = model.add_column(cost, is_planted)
        outgoing[first].append((connection, column))
        incoming[second].append((column, 1))
        if week_count:
            resources[home, "crews"].append((column, week_count))
        if connection.is_deadhead:
            resources[home, "taxi km"].append((column, round(first.km, 1)))
        if second.origin == away:
            resources[home, "away hours"].append((column, round(wait / 60, 2)))
            resources[away, "hotel nights"].append((column, 1 + wait // (24 * 60)))
    for train in trains:
        crew_rows: list[Terms] = [incoming[train], [(column, 1) for _, column in outgoing[train]]]
        if train in light_runs:
            model.add_row([*consists[train], (light_runs[train], -MAX_CONSIST_SIZE)], "L")
            model.add_row([*consists[train], (light_runs[train], -1)], "G")
            for terms in crew_rows:
                model.add_row([*terms, (light_runs[train], -1)], "E")
        else:
            model.add_row(consists[train], "L", MAX_CONSIST_SIZE)
            model.add_row(power[train], "G", train.megawatts)
            for terms in crew_rows:
                model.add_row(terms, "E", 1)
    add_fifo_rows(model, outgoing)
    for terms in resources.values():
        model.add_capacity_row(terms, margin=0.2)
    return model
