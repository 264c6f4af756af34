"""One binary column for each composition of a train, and for each transition to its successor.

A transition couples or uncouples at most one locomotive, which comes from or goes to the inventory
of the station. Crew duties partition the trains. There are no slack columns.
"""

from collections import defaultdict
from itertools import pairwise, product
from random import Random

from .circulation import Arc, add_circulation
from .duties import compute_paid_hours, sample_duties, sample_duty_cost
from .model import Column, Model, Terms, make_terms
from .timetable import Timetable, Train

VARIABLES_PER_TRAIN = 23
COMPOSITIONS = [(1, 0), (0, 1), (2, 0), (1, 1), (0, 2), (3, 0), (2, 1), (1, 2), (0, 3)]
COMPOSITIONS_PER_TRAIN = 5
THROUGH_PROBABILITY = 0.75

Composition = tuple[int, int]


def add_transitions(
    model: Model, first: dict[Composition, Column], second: dict[Composition, Column]
) -> None:
    outgoing, incoming = (
        {composition: [(column, -1.0)] for composition, column in choices.items()}
        for choices in (first, second)
    )
    for old, new in product(first, second):
        change_count = abs(old[0] - new[0]) + abs(old[1] - new[1])
        if change_count <= 1:
            column = model.add_column(140 * change_count, first[old].witness * second[new].witness)
            outgoing[old].append((column, 1))
            incoming[new].append((column, 1))
    for terms in (*outgoing.values(), *incoming.values()):
        model.add_row(terms, "E")


def build_model(rng: Random, variable_count: int) -> Model:
    model = Model()
    timetable = Timetable(rng, variable_count // VARIABLES_PER_TRAIN, type_count=2)
    first_type, second_type = timetable.types
    choices: dict[Train, dict[Composition, Column]] = defaultdict(dict)
    arcs: list[list[Arc]] = [[], []]
    for train in timetable.trains:
        planted = (train.get_planted_count(0), train.get_planted_count(1))
        allowed = [
            counts
            for counts in COMPOSITIONS
            if counts[0] * first_type.megawatts + counts[1] * second_type.megawatts
            >= train.megawatts
        ]
        for counts in dict.fromkeys([planted, *allowed[:COMPOSITIONS_PER_TRAIN]]):
            rate = counts[0] * first_type.cost_per_km + counts[1] * second_type.cost_per_km
            column = choices[train][counts] = model.add_column(rate * train.km, counts == planted)
            for type_arcs, count in zip(arcs, counts, strict=True):
                type_arcs += [Arc(column, (train,))] * count
        model.add_row(make_terms(choices[train].values()), "E", 1)
    for first, second in (pair for rotation in timetable.rotations for pair in pairwise(rotation)):
        if rng.random() < THROUGH_PROBABILITY:
            add_transitions(model, choices[first], choices[second])
    for type_arcs, locomotive in zip(arcs, timetable.types, strict=True):
        add_circulation(model, type_arcs, locomotive.weekly_cost, margin=0.08)

    cover: dict[Train, Terms] = defaultdict(list)
    hours: dict[int, Terms] = defaultdict(list)
    duty_count = variable_count - len(model.columns)
    for duty, is_planted in sample_duties(rng, timetable, duty_count).items():
        column = model.add_column(sample_duty_cost(rng, duty), is_planted)
        hours[duty[0].origin].append((column, compute_paid_hours(duty)))
        for train in duty:
            cover[train].append((column, 1))
    for terms in cover.values():
        model.add_row(terms, "E", 1)
    for terms in hours.values():
        model.add_capacity_row(terms, margin=0.1)
    return model
