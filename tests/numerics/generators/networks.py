"""Small models of single-path networks: trains, cost-free tracks and crews."""

import math

from generators.builder import Builder

Arc = tuple[int, int]
TRAIN_COSTS = [-30, -20, -15, -1, 0, 2, 10 / 3]


def add_network(builder: Builder, arcs: list[Arc], costs: list[float]) -> list[str]:
    """Returns the column of each arc. The source and the sink have one of the usual forms."""
    random, sink = builder.random, max(head for _, head in arcs)
    names = [builder.add_binary(random.choice(costs)) for _ in arcs]
    rows = [
        {name: (node == arc[0]) - (node == arc[1]) for name, arc in zip(names, arcs, strict=True)}
        for node in range(sink + 1)
    ]
    if random.random() < 0.2:
        builder.add_row(rows[0] | {builder.add_binary(costs[0]): -1}, "=", 0)
    else:
        builder.add_row(rows[0], random.choice(["=", "=", "<="]), 1)
    for terms in rows[1:-1]:
        builder.add_row(terms, "=", 0)
    if random.random() < 0.2:
        builder.add_row(rows[-1], random.choice(["=", ">="]), -1)
    return names


def sample_arcs(builder: Builder, node_count: int, probability: float) -> list[Arc]:
    pairs = [(tail, head) for head in range(1, node_count + 2) for tail in range(head)]
    return [arc for arc in pairs if arc[1] == arc[0] + 1 or builder.random.random() < probability]


def add_trains(builder: Builder, train_count: int, row_count: int) -> list[str]:
    """Returns the arcs of trains that share packing, implication and knapsack rows."""
    random, names = builder.random, list[str]()
    for _ in range(train_count):
        names += add_network(builder, sample_arcs(builder, random.randint(1, 2), 0.8), TRAIN_COSTS)
    forms: list[tuple[list[float], float]] = [([1, 1, -1], 1), ([1, -1], 0), ([-2, 0.7, 3], 2.5)]
    for _ in range(row_count):
        values, side = random.choice([*forms, *[([1.0], 1.0)] * 3])
        members = random.sample(names, random.randint(2, 4))
        builder.add_row({name: random.choice(values) for name in members}, "<=", side)
    return names


def build_train_paths(builder: Builder) -> None:
    builder.choose_export_format()
    add_trains(builder, builder.random.randint(2, 4), builder.random.randint(2, 5))


def build_track_network(builder: Builder) -> None:
    """Which slot can directly follow which is random, so one can be necessary between two."""
    random, slot_count = builder.random, builder.random.randint(3, 4)
    builder.choose_export_format()
    if random.random() < 0.5:
        users = add_trains(builder, 2, 0)
    else:
        users = [builder.add_binary(random.randint(-5, 3)) for _ in range(6)]
    sink, starts = 2 * slot_count + 1, range(1, 2 * slot_count, 2)
    arcs = [(start, start + 1) for start in starts] + [(0, sink)]
    for start in starts:
        tails = [tail for tail in range(0, start, 2) if random.random() < (0.5 if tail else 0.8)]
        arcs += [(tail, start) for tail in tails or [0]]
    for end in range(2, sink, 2):
        arcs += [(end, sink)] * (all(arc[0] != end for arc in arcs) or random.random() < 0.8)
    for slot in add_network(builder, arcs, [0])[:slot_count]:
        terms = dict.fromkeys(random.sample(users, random.randint(1, 2)), 1) | {slot: -1}
        lower, upper = random.choice([(0, 0), (0, 0), (0, 0), (-math.inf, 0), (0, 1)])
        builder.add_range(lower, terms, upper)


def build_crew_roster(builder: Builder) -> None:
    """One or two persons have an arc for each pair of duties, limits on hours, and quotas."""
    random, duty_count = builder.random, 3
    person_count, end = random.randint(1, 2), random.randint(0, 1)
    duties: list[list[str]] = [[] for _ in range(duty_count)]
    for _ in range(person_count):
        arcs = sample_arcs(builder, duty_count, 0.95)
        names = add_network(builder, arcs, random.choice([[-1], [-0.5, -0.5, -0.5, 0.25]]))
        arc_duties = {name: arc[end] - 1 for name, arc in zip(names, arcs, strict=True)}
        arc_duties = {name: duty for name, duty in arc_duties.items() if 0 <= duty < duty_count}
        for name, duty in arc_duties.items():
            duties[duty].append(name)
        for _ in range(random.randint(0, 2)):
            hours = random.choices([0, 7.5, 7.5, 9], k=duty_count)
            terms = {name: hours[duty] for name, duty in arc_duties.items()}
            builder.add_range(random.choice([-math.inf, 0, 7.2]), terms, random.randint(8, 24))
    excess = builder.add_column(0.75, 0, 3, is_integer=random.random() < 0.8)
    tours = {builder.add_binary(random.randint(-2, 2)): names for names in duties[1:]}
    for tour, names in tours.items():
        fillers = [builder.add_binary(0.5) for _ in range(random.random() < 0.3)]
        builder.add_row(dict.fromkeys(names + fillers, -1) | {tour: person_count}, "=", 0)
    builder.add_row(dict.fromkeys(tours, 1) | {excess: -1}, "<=", 1)
    for _ in range(random.randint(8, 12)):
        shares = zip(duties, random.choices([0.6, -0.4, -0.4], k=duty_count), strict=True)
        terms = {name: share for names, share in shares for name in names}
        builder.add_row(terms | {excess: -0.5}, "<=", 0)
