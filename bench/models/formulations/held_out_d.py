"""Held out: do not read or tune on this formulation.

Each train selects one locomotive configuration. Hyperarcs pass a whole configuration to the next
train; all other locomotives are uncoupled into yard inventories with discrete periods. Crew
pairings are round trips with a hotel rest, a taxi or a deadhead return. Deadheads need cab seats,
and the largest configurations a second crew member. Integer roster patterns staff the pairings.
"""

import math
from collections import defaultdict
from itertools import combinations_with_replacement, pairwise
from random import Random
from typing import NamedTuple

from .circulation import add_fleet_row, add_inventory_cycle
from .duties import MIN_TRANSFER_MINUTES, compute_paid_hours, sample_duties, sample_duty_cost
from .model import Column, Model, Terms, compute_activity, make_terms
from .timetable import (
    DAY_MINUTES,
    TURNAROUND_MINUTES,
    WEEK_MINUTES,
    Timetable,
    Train,
    TrainSequence,
    compute_span,
    compute_wait,
)

VARIABLES_PER_TRAIN = 16
MAX_CONFIGURATION_SIZE = 3
CONFIGURATIONS_PER_TRAIN = 3
PERIOD_MINUTES = 120
PERIOD_COUNT = WEEK_MINUTES // PERIOD_MINUTES
SHUNTING_MINUTES = 45
SHUNTING_COST = 86.4
REST_MINUTES = 540
MAX_LAYOVER_MINUTES = 1500
MAX_DEADHEAD_WAIT_MINUTES = 240
MAX_MEAN_DUTY_HOURS = 8.75
DAY_COUNT = 7
WORKING_DAY_COUNT = 5

Configuration = tuple[int, ...]
Selections = dict[Train, dict[Configuration, Column]]


class YardNode(NamedTuple):
    """`period` is not reduced modulo PERIOD_COUNT."""

    station: int
    period: int


class Pairing(NamedTuple):
    """The crew returns by taxi if `duties` end away from the depot and `deadhead` is empty."""

    duties: tuple[TrainSequence, ...]
    deadhead: TrainSequence = ()


def get_coupling_node(station: int, departure: int) -> YardNode:
    return YardNode(station, (departure - SHUNTING_MINUTES) // PERIOD_MINUTES)


def get_uncoupling_node(train: Train) -> YardNode:
    period = math.ceil((train.arrival + SHUNTING_MINUTES) / PERIOD_MINUTES)
    return YardNode(train.destination, period)


class Yards:
    def __init__(self, timetable: Timetable) -> None:
        self.types = timetable.types
        self.fleets: list[Terms] = [[] for _ in self.types]
        self.balances: dict[int, list[list[Terms]]] = defaultdict(
            lambda: [[[] for _ in range(PERIOD_COUNT)] for _ in self.types]
        )

    def add_transfer(
        self, column: Column, configuration: Configuration, tail: YardNode, head: YardNode
    ) -> None:
        week_count = head.period // PERIOD_COUNT - tail.period // PERIOD_COUNT
        for index in configuration:
            self.balances[tail.station][index][tail.period % PERIOD_COUNT].append((column, -1))
            self.balances[head.station][index][head.period % PERIOD_COUNT].append((column, 1))
            self.fleets[index].append((column, week_count))

    def add_rows(self, model: Model, rng: Random) -> None:
        """Add the inventories, the rented track length of each yard and the fleet sizes."""
        for balances in self.balances.values():
            occupancy: list[Terms] = [[] for _ in range(PERIOD_COUNT)]
            for index, type_balances in enumerate(balances):
                inventory = add_inventory_cycle(model, type_balances)
                self.fleets[index].append((inventory[-1], 1))
                for terms, column in zip(occupancy, inventory, strict=True):
                    terms.append((column, 16.75 + 2.25 * index))
            meters = max(map(compute_activity, occupancy))
            track = model.add_column(rng.uniform(6, 14), meters, 1.3 * meters + 40, False)
            for terms in occupancy:
                model.add_row([*terms, (track, -1)], "L")
        for fleet, locomotive in zip(self.fleets, self.types, strict=True):
            add_fleet_row(model, fleet, locomotive.weekly_cost, margin=0.08)


def add_configurations(model: Model, timetable: Timetable, yards: Yards) -> Selections:
    """Offer each train its planted configuration and the least powerful sufficient ones."""
    types = timetable.types
    catalog = sorted(
        (round(sum(types[index].megawatts for index in configuration), 1), configuration)
        for size in range(1, MAX_CONFIGURATION_SIZE + 1)
        for configuration in combinations_with_replacement(range(len(types)), size)
    )
    selections: Selections = defaultdict(dict)
    for train in timetable.trains:
        planted = (train.planted_type,) * train.planted_count
        sufficient = [configuration for power, configuration in catalog if power >= train.megawatts]
        tail = get_coupling_node(train.origin, train.departure)
        for configuration in dict.fromkeys([*sufficient[:CONFIGURATIONS_PER_TRAIN], planted]):
            cost_per_km = sum(types[index].cost_per_km for index in configuration)
            cost = cost_per_km * train.km + SHUNTING_COST * len(configuration)
            column = model.add_column(cost, configuration == planted)
            selections[train][configuration] = column
            yards.add_transfer(column, configuration, tail, get_uncoupling_node(train))
        model.add_row(make_terms(selections[train].values()), "E", 1)
    return selections


def add_hyperarcs(
    model: Model, rng: Random, timetable: Timetable, yards: Yards, selections: Selections
) -> None:
    """A hyperarc cancels the yard transfers and the shunting cost between its two trains."""
    successors = dict(pair for rotation in timetable.rotations for pair in pairwise(rotation))
    outgoing: dict[tuple[Train, Configuration], Terms] = defaultdict(list)
    incoming: dict[tuple[Train, Configuration], Terms] = defaultdict(list)
    for first in timetable.trains:
        for second in timetable.find_successors(first, TURNAROUND_MINUTES, 3):
            wait = compute_wait(first, second, TURNAROUND_MINUTES)
            head = get_coupling_node(second.origin, first.arrival + wait)
            is_planted = successors.get(first) is second and rng.random() < 0.6
            for configuration, selection in selections[first].items():
                if configuration in selections[second]:
                    cost = (0.09 * wait - SHUNTING_COST) * len(configuration)
                    column = model.add_column(cost, is_planted * selection.witness)
                    yards.add_transfer(column, configuration, get_uncoupling_node(first), head)
                    outgoing[first, configuration].append((column, 1))
                    incoming[second, configuration].append((column, 1))
    for (train, configuration), terms in [*outgoing.items(), *incoming.items()]:
        model.add_row([*terms, (selections[train][configuration], -1)], "L")


def sample_pairings(rng: Random, timetable: Timetable, count: int) -> dict[Pairing, bool]:
    """Map up to `count` distinct pairings to whether they are in the witness."""
    duties = sample_duties(rng, timetable, count)
    for train in timetable.trains:
        duties.setdefault((train,), False)
    by_terminals: dict[tuple[int, int], list[TrainSequence]] = defaultdict(list)
    for duty in duties:
        if duty[0].origin != duty[-1].destination:
            by_terminals[duty[0].origin, duty[-1].destination].append(duty)
    pairings: dict[Pairing, bool] = {}
    candidates = []
    unpaired = {duty for duty, is_planted in duties.items() if is_planted}
    for duty in duties:
        overnights, deadheads = [], []
        for other in by_terminals[duty[-1].destination, duty[0].origin]:
            wait = compute_wait(duty[-1], other[0], MIN_TRANSFER_MINUTES)
            if REST_MINUTES <= wait <= MAX_LAYOVER_MINUTES:
                overnights.append(Pairing((duty, other)))
            elif wait <= MAX_DEADHEAD_WAIT_MINUTES and len(other) <= 2:
                deadheads.append(Pairing((duty,), other))
        single = Pairing((duty,))
        if duty in unpaired:
            pairing = next((one for one in overnights if one.duties[1] in unpaired), single)
            pairings[pairing] = True
            unpaired.difference_update(pairing.duties)
        if len(duty) == 1:
            pairings.setdefault(single, False)
        for options in ([single], overnights, deadheads):
            candidates += rng.sample(options, min(2, len(options)))
    for pairing in rng.sample(candidates, len(candidates)):
        if len(pairings) < count:
            pairings.setdefault(pairing, False)
    return pairings


def sample_pairing_cost(rng: Random, pairing: Pairing) -> float:
    duties, deadhead = pairing
    cost = 0.55 * sum(sample_duty_cost(rng, duty) for duty in duties)
    if deadhead:
        return cost + 0.42 * (compute_wait(duties[-1][-1], deadhead[0]) + compute_span(deadhead))
    if duties[0][0].origin != duties[-1][-1].destination:
        return cost + 95 + 0.85 * sum(train.km for train in duties[0])
    return cost


def add_roster_patterns(model: Model, rng: Random, daily_demand: list[Terms]) -> None:
    """Cover a depot's demand by integer counts of patterns with consecutive working days."""
    count = math.ceil(max(map(compute_activity, daily_demand)) / WORKING_DAY_COUNT)
    salary = rng.uniform(880, 1040)
    patterns = []
    for start in range(DAY_COUNT):
        days = [(start + offset) % DAY_COUNT for offset in range(WORKING_DAY_COUNT)]
        weekend_day_count = sum(day >= WORKING_DAY_COUNT for day in days)
        patterns.append(model.add_column(salary * (1 + 0.06 * weekend_day_count), count, None))
        for day in days:
            daily_demand[day].append((patterns[-1], -1))
    for terms in daily_demand:
        model.add_row(terms, "L")
    model.add_capacity_row(make_terms(patterns), margin=0.1)


def add_crews(
    model: Model, rng: Random, pairings: dict[Pairing, bool], selections: Selections
) -> None:
    cover: dict[Train, Terms] = defaultdict(list)
    assistants: dict[Train, Terms] = defaultdict(list)
    passengers: dict[Train, Terms] = defaultdict(list)
    hours: dict[int, Terms] = defaultdict(list)
    demand: dict[int, list[Terms]] = defaultdict(lambda: [[] for _ in range(DAY_COUNT)])
    for pairing, is_planted in pairings.items():
        trains = [train for duty in pairing.duties for train in duty]
        needs_assistant = any(train.planted_count == MAX_CONFIGURATION_SIZE for train in trains)
        is_required = needs_assistant and (is_planted or len(trains) == 1)
        crew_size = 1 + (is_required or rng.random() < (0.7 if needs_assistant else 0.1))
        column = model.add_column(crew_size * sample_pairing_cost(rng, pairing), is_planted)
        for train in trains:
            cover[train].append((column, 1))
            assistants[train].append((column, crew_size - 1))
        for train in pairing.deadhead:
            passengers[train].append((column, crew_size))
        for duty in pairing.duties:
            hours[trains[0].origin].append((column, compute_paid_hours(duty)))
            demand[trains[0].origin][duty[0].departure // DAY_MINUTES].append((column, crew_size))
    for train, options in selections.items():
        sizes = [(column, len(configuration)) for configuration, column in options.items()]
        model.add_row(cover[train], "G", 1)
        # Each locomotive has one spare seat, for deadheads and for crews that overcover the train.
        seats = [(column, -size) for column, size in sizes]
        model.add_row([*cover[train], *passengers[train], *seats], "L", 1)
        if largest := [column for column, size in sizes if size == MAX_CONFIGURATION_SIZE]:
            model.add_row([*assistants[train], *make_terms(largest, -1)], "G")
    for depot, terms in hours.items():
        planted_mean = compute_activity(terms) / max(1, sum(column.witness for column, _ in terms))
        limit = max(MAX_MEAN_DUTY_HOURS, round(planted_mean + 0.25, 2))
        model.add_row([(column, round(value - limit, 2)) for column, value in terms], "L")
        add_roster_patterns(model, rng, demand[depot])


def build_model(rng: Random, variable_count: int) -> Model:
    model = Model()
    timetable = Timetable(rng, variable_count // VARIABLES_PER_TRAIN, type_count=2)
    yards = Yards(timetable)
    selections = add_configurations(model, timetable, yards)
    add_hyperarcs(model, rng, timetable, yards, selections)
    yards.add_rows(model, rng)
    pairing_count = variable_count - len(model.columns) - DAY_COUNT * len(yards.balances)
    add_crews(model, rng, sample_pairings(rng, timetable, pairing_count), selections)
    return model
