"""Integer locomotive time-space flows and set partitioning of trains into crew duties.

A binary column outsources a train, which then has neither crew nor locomotives. Outsourcing every
train is feasible. The most powerful locomotive type requires a duty with a qualified crew.
"""

from collections import defaultdict
from random import Random

from .circulation import Arc, add_circulation
from .duties import compute_paid_hours, is_night_duty, sample_duties, sample_duty_cost
from .model import Model, Terms, make_terms
from .timetable import DAY_MINUTES, MAX_CONSIST_SIZE, Timetable, Train

VARIABLES_PER_TRAIN = 13


def build_model(rng: Random, variable_count: int) -> Model:
    model = Model()
    timetable = Timetable(rng, variable_count // VARIABLES_PER_TRAIN, type_count=3)
    arcs: list[list[Arc]] = [[] for _ in timetable.types]
    cover: dict[Train, Terms] = {}
    qualification: dict[Train, Terms] = {}
    for train in timetable.trains:
        price = (2500 + train.km * (12 + 4 * train.megawatts)) * rng.uniform(0.9, 1.2)
        outsourced = model.add_column(price, 0)
        power: Terms = [(outsourced, train.megawatts)]
        flows = []
        for index, locomotive in enumerate(timetable.types):
            cost = locomotive.cost_per_km * train.km
            flow = model.add_column(cost, train.get_planted_count(index), MAX_CONSIST_SIZE)
            flows.append(flow)
            power.append((flow, locomotive.megawatts))
            arcs[index].append(Arc(flow, (train,)))
        model.add_row(power, "G", train.megawatts)
        model.add_row([*make_terms(flows), (outsourced, MAX_CONSIST_SIZE)], "L", MAX_CONSIST_SIZE)
        cover[train] = [(outsourced, 1)]
        qualification[train] = [(flows[-1], 1)]
    for type_arcs, locomotive in zip(arcs, timetable.types, strict=True):
        add_circulation(model, type_arcs, locomotive.weekly_cost, margin=0.03)

    resources: dict[tuple[int, str], Terms] = defaultdict(list)
    duties = sample_duties(rng, timetable, variable_count - len(model.columns))
    for duty, is_planted in duties.items():
        needs_qualification = any(train.planted_type == len(arcs) - 1 for train in duty)
        is_qualified = rng.random() < 0.6 or (is_planted and needs_qualification)
        cost = sample_duty_cost(rng, duty) * (1.08 if is_qualified else 1)
        column = model.add_column(cost, is_planted)
        for train in duty:
            cover[train].append((column, 1))
            if is_qualified:
                qualification[train].append((column, -MAX_CONSIST_SIZE))
        depot = duty[0].origin
        resources[depot, "hours"].append((column, compute_paid_hours(duty)))
        resources[depot, f"day {duty[0].departure // DAY_MINUTES}"].append((column, 1))
        if is_night_duty(duty):
            resources[depot, "nights"].append((column, 1))
    for train in timetable.trains:
        model.add_row(cover[train], "E", 1)
        model.add_row(qualification[train], "L")
    for terms in resources.values():
        model.add_capacity_row(terms, margin=0.15)
    return model
