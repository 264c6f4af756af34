"""Locomotive flows that big-M rows link to a set covering of trains by crew duties.

Active flows are integer and deadhead flows continuous. Both require a duty qualified for the type.
A binary column hires crew and traction for a train. Hiring for every train is feasible, and costs
HIRING_COST_RATIO times the witness. Depots have integer staffing and continuous overtime.
"""

import math
from collections import defaultdict
from random import Random

from .circulation import Arc, add_circulation
from .duties import compute_paid_hours, sample_duties, sample_duty_cost
from .model import Model, Terms, compute_activity
from .timetable import MAX_CONSIST_SIZE, Timetable, Train

VARIABLES_PER_TRAIN = 13
HIRING_COST_RATIO = 6
BIG_M = 12
CONTRACT_HOURS = 38.5
MAX_OVERTIME_HOURS = 6.5


def build_model(rng: Random, variable_count: int) -> Model:
    model = Model()
    timetable = Timetable(rng, variable_count // VARIABLES_PER_TRAIN, type_count=2)
    hired = {train: model.add_column(0, 0) for train in timetable.trains}
    power: dict[Train, Terms] = {train: [(hired[train], train.megawatts)] for train in hired}
    cover: dict[Train, Terms] = {train: [(hired[train], 1)] for train in hired}
    towing: dict[Train, Terms] = defaultdict(list)
    links: dict[tuple[Train, int], Terms] = {}
    for index, locomotive in enumerate(timetable.types):
        arcs = []
        for train in timetable.trains:
            cost = locomotive.cost_per_km * train.km
            active = model.add_column(cost, train.get_planted_count(index), MAX_CONSIST_SIZE)
            deadhead = model.add_column(0.3 * cost, 0, None, is_integer=False)
            arcs += [Arc(active, (train,)), Arc(deadhead, (train,))]
            power[train].append((active, locomotive.megawatts))
            towing[train] += [(deadhead, 1), (active, -2)]
            links[train, index] = [(active, 1), (deadhead, 1)]
        add_circulation(model, arcs, locomotive.weekly_cost, margin=0.05)

    hours: dict[int, Terms] = {train.origin: [] for train in timetable.trains}
    duty_count = variable_count - len(model.columns) - 2 * len(hours)
    for duty, is_planted in sample_duties(rng, timetable, duty_count).items():
        types = rng.choice(([0], [1], [0, 1], [0, 1]))
        if is_planted:
            types = sorted({train.planted_type for train in duty})
        cost = sample_duty_cost(rng, duty) * (0.5 + 0.08 * len(types))
        column = model.add_column(cost, is_planted)
        hours[duty[0].origin].append((column, compute_paid_hours(duty)))
        for train in duty:
            cover[train].append((column, 1))
            for index in types:
                links[train, index].append((column, -BIG_M))
    for train in timetable.trains:
        model.add_row(power[train], "G", train.megawatts)
        model.add_row(cover[train], "G", 1)
    for terms in [*towing.values(), *links.values()]:
        model.add_row(terms, "L")
    for terms in hours.values():
        add_staffing(model, rng, terms)

    weights = [(600 + train.km * train.megawatts * 2) * rng.uniform(0.85, 1.15) for train in hired]
    scale = HIRING_COST_RATIO * model.compute_witness_objective() / sum(weights)
    for column, weight in zip(hired.values(), weights, strict=True):
        column.cost = round(scale * weight, 2)
    return model


def add_staffing(model: Model, rng: Random, hours: Terms) -> None:
    staff_count = math.ceil(compute_activity(hours) / CONTRACT_HOURS)
    staff = model.add_column(rng.uniform(950, 1200), staff_count, int(1.1 * staff_count) + 1)
    overtime = model.add_column(rng.uniform(38, 46), 0, None, is_integer=False)
    model.add_row([*hours, (staff, -CONTRACT_HOURS), (overtime, -1)], "L")
    model.add_row([(overtime, 1), (staff, -MAX_OVERTIME_HOURS)], "L")
