"""Seeded families of medium models, and variations that apply to any of them."""

import itertools
import math
from collections.abc import Callable
from dataclasses import dataclass, field
from fractions import Fraction
from random import Random

INF = math.inf
Intervals = list[tuple[float, float]]


@dataclass
class Column:
    cost: float
    lower: float = 0
    upper: float = 1
    is_integer: bool = True


@dataclass
class Row:
    terms: dict[int, float]
    lower: float
    upper: float


@dataclass
class Model:
    columns: list[Column] = field(default_factory=list)
    rows: list[Row] = field(default_factory=list)
    offset: float = 0
    sign: int = 1  # -1 for a maximization

    def add_column(
        self, cost: float, lower: float = 0, upper: float = 1, real: bool = False
    ) -> int:
        self.columns.append(Column(cost, lower, upper, not real))
        return len(self.columns) - 1

    def add_row(self, terms: dict[int, float], lower: float = -INF, upper: float = INF) -> None:
        self.rows.append(Row(terms, lower, upper))

    def compute_objective(self, point: list[float]) -> float:
        costs = (column.cost * value for column, value in zip(self.columns, point, strict=True))
        return math.fsum([self.offset, *costs])

    def compute_decimal_objective(self, point: list[float]) -> Fraction:
        """Returns the exact objective for the numbers that `format_mps` writes."""
        pairs = zip(self.columns, point, strict=True)
        costs = (Fraction(repr(column.cost)) * Fraction(value) for column, value in pairs if value)
        return sum(costs, Fraction(repr(self.offset)))

    def compute_violation(self, point: list[float]) -> float:
        violations = [0.0]
        for column, value in zip(self.columns, point, strict=True):
            violations += [column.lower - value, value - column.upper]
            violations.append(abs(value - round(value)) if column.is_integer else 0)
        for row in self.rows:
            terms = [value * point[index] for index, value in row.terms.items()]
            activity, error = math.fsum(terms), 2e-16 * sum(map(abs, terms))
            violations += [row.lower - activity - error, activity - row.upper - error]
        return max(violations)

    def format_mps(self) -> str:
        lines = ["NAME m", "OBJSENSE", "    MIN" if self.sign > 0 else "    MAX", "ROWS", " N obj"]
        entries = [[f"obj {column.cost!r}"] for column in self.columns]
        sides, ranges = [f"    rhs obj {-self.offset!r}"], []
        for index, row in enumerate(self.rows):
            kind = "E" if row.lower == row.upper else "L" if row.lower == -INF else "G"
            lines.append(f" {kind} r{index}")
            sides.append(f"    rhs r{index} {row.upper if kind == 'L' else row.lower!r}")
            if 0 < row.upper - row.lower < INF:
                ranges.append(f"    rng r{index} {row.upper - row.lower!r}")
            for column_index, value in row.terms.items():
                entries[column_index].append(f"r{index} {value!r}")
        lines.append("COLUMNS")
        bounds = []
        for index, column in enumerate(self.columns):
            lines += ["    M 'MARKER' 'INTORG'"] * column.is_integer
            lines += [f"    x{index} {entry}" for entry in entries[index]]
            lines += ["    M 'MARKER' 'INTEND'"] * column.is_integer
            lower, upper = column.lower, column.upper
            bounds.append(f" MI b x{index}" if lower == -INF else f" LO b x{index} {lower!r}")
            bounds.append(f" PL b x{index}" if upper == INF else f" UP b x{index} {upper!r}")
        return "\n".join([*lines, "RHS", *sides, "RANGES", *ranges, "BOUNDS", *bounds, "ENDATA\n"])


def generate_flow(random: Random, model: Model) -> None:
    node_count = random.randint(6, 16)
    supplies = [random.choice([0, random.randint(1, 30)]) for _ in range(node_count - 1)]
    big_m = random.choice([0, 0, sum(supplies), 10**4, 10**6])
    arcs = [(node, (node + 1) % node_count) for node in range(node_count)]
    arcs += [(a, b) for a, b in (random.sample(range(node_count), 2) for _ in range(40))]
    balances: list[dict[int, float]] = [{} for _ in range(node_count)]
    is_real = random.random() < 0.7
    for tail, head in arcs:
        flow = model.add_column(random.randint(0, 9), 0, INF, is_real)
        switch = model.add_column(random.randint(10, 200), 0, random.choice([1, 1, 1, INF]))
        model.add_row({flow: 1, switch: -(big_m or random.randint(10, 90))}, upper=0)
        balances[tail][flow], balances[head][flow] = 1, -1
    for terms, supply in zip(balances, [*supplies, -sum(supplies)], strict=True):
        model.add_row(terms, supply, supply)


def generate_lot_sizing(random: Random, model: Model) -> None:
    loads: list[dict[int, float]] = [{} for _ in range(random.randint(5, 12))]
    item_count, scale = random.randint(1, 4), random.choice([1, 1, 0.1, 1000, 10**5])
    big_m, has_backlog = random.choice([100, 400, 10**4]) * scale, random.random() < 0.4
    for _ in range(item_count):
        previous: dict[int, float] = {}
        for load in loads:
            amount = model.add_column(random.randint(0, 3) / scale, 0, INF, True)
            stock = {model.add_column(random.randint(1, 3) / scale, 0, INF, True): 1.0}
            if has_backlog and load is not loads[-1]:
                stock[model.add_column(7 / scale, 0, INF, True)] = -1
            setup, demand = model.add_column(random.randint(50, 400)), random.randint(0, 60) * scale
            model.add_row(
                {amount: 1, **previous, **{j: -a for j, a in stock.items()}}, demand, demand
            )
            model.add_row({amount: 1, setup: -big_m}, upper=0)
            load.update({amount: 1, setup: random.randint(0, 9) * scale})
            previous = stock
    for load in loads:
        model.add_row(load, upper=random.randint(45, 90) * item_count * scale)


def generate_facility(random: Random, model: Model) -> None:
    demands = [random.randint(3, 30) for _ in range(random.randint(6, 16))]
    services: list[dict[int, float]] = [{} for _ in demands]
    is_real, is_strong, is_symmetric = (random.random() < 0.5 for _ in range(3))
    site_count, seed = random.randint(3, 7), random.random()
    for site in range(site_count):
        data = Random(seed + (site % 2 if is_symmetric else site))
        is_open = model.add_column(data.randint(50, 300))
        load = {is_open: -float(sum(demands) * data.randint(11, 30) // (10 * site_count))}
        for service, demand in zip(services, demands, strict=True):
            share = model.add_column(data.randint(0, 20) * (seed > 0.2), real=is_real)
            service[share], load[share] = 1, demand
            if is_strong:
                model.add_row({share: 1, is_open: -1}, upper=0)
        model.add_row(load, upper=0)
    for service in services:
        model.add_row(service, 1, 1)


def generate_sets(random: Random, model: Model) -> None:
    """Covering, partitioning, packing or a mixture, some with side rows."""
    rows: list[dict[int, float]] = [{} for _ in range(random.randint(10, 60))]
    kinds: list[Intervals] = [
        [(1, INF)],
        [(1, INF)],
        [(1, 1)],
        [(-INF, 1)],
        [(1, 1), (2, INF), (0, 1)],
    ]
    sides = random.choice(kinds)
    low, high = random.choice([(1, 1), (0, 5), (1, 100), (-2, 30), (10**9, 10**9 + 50)])
    upper, sign = random.choice([1, 1, 1, INF]), -1 if sides[0][0] < 0 else 1
    members = [random.sample(rows, random.randint(2, 6)) for _ in range(random.randint(20, 240))]
    for member_rows in members + [[row] for row in rows if sides[0] == (1, 1)]:
        column = model.add_column(sign * random.randint(low, high), 0, upper)
        for row in member_rows:
            row[column] = 1
    for row in filter(None, rows):
        model.add_row(row, *random.choice(sides))
    for _ in range(random.choice([0, 0, 1, 3])):
        terms = {j: float(random.randint(-2, 9)) for j in range(len(model.columns))}
        model.add_row(terms, upper=random.randint(10, 60))


def generate_knapsack(random: Random, model: Model) -> None:
    count, size = random.randint(15, 45), random.choice([10, 1000, 10**6, 10**9])
    kinds: list[Intervals] = [[(0, 1)], [(0, 1)], [(0, 1), (0, 5), (-2, 3), (1, 1)], [(0, INF)]]
    domains = random.choice(kinds)
    low, divisor = random.choice([1, 1, 0, -size // 3]), random.choice([1, 1, 1, 8, 10])
    row_count = random.choice([1, 1, 2, 3, 5, 10])
    weights = [[random.randint(low, size) for _ in range(count)] for _ in range(row_count)]
    noise = random.choice([size // 10, size, size])
    for column in zip(*weights, strict=True):
        profit = sum(column) // row_count + random.randint(-noise // 4, noise)
        model.add_column(-profit, *random.choice(domains))
    for row in weights:
        capacity = (sum(row) * random.randint(20, 70) // 100) / divisor
        sides = [(-INF, capacity)] * 6 + [(capacity, INF), (capacity - size // 10, capacity)]
        model.add_row({j: a / divisor for j, a in enumerate(row)}, *random.choice(sides))
    if random.random() < 0.2:
        model.add_row(dict.fromkeys(range(count), 1), count // 3, count // 3)


def generate_general(random: Random, model: Model) -> None:
    """Sparse rows around a feasible point. Costs from a dual solution keep it bounded."""
    domains = [(0, 1), (0, 1), (0, 10), (-5, 5), (0, INF), (-INF, 4), (-INF, INF), (0, 10**6)]
    domains = random.sample(domains, random.randint(1, 6))
    real_share, equality_share = random.choice([0, 0, 0.3, 0.7]), random.choice([0, 0.2, 0.7])
    divisor, point = random.choice([1, 1, 2, 10]), []
    for _ in range(random.randint(15, 50)):
        lower, upper = random.choice(domains)
        cost = random.randint(0 if upper == INF else -9, 0 if lower == -INF else 9)
        model.add_column(cost, lower, upper, random.random() < real_share)
        point.append(random.randint(int(max(lower, -6)), int(min(upper, 6))))
    for _ in range(random.randint(len(point) // 4, len(point))):
        support = random.sample(range(len(point)), random.choice([2, 2, 3, 3, 4, 6, 10]))
        terms = {j: random.choice([-1, 1]) * random.choice([1, 1, 2, 3, 5, 7, 12]) for j in support}
        activity, dual = sum(a * point[j] for j, a in terms.items()), random.randint(0, 3)
        lower, upper = activity - random.randint(0, 5), random.choice([INF, INF, activity + 3])
        if random.random() < equality_share:
            lower = upper = activity
        model.add_row({j: a / divisor for j, a in terms.items()}, lower / divisor, upper / divisor)
        for index, value in terms.items():
            model.columns[index].cost += dual * value


def generate_scheduling(random: Random, model: Model) -> None:
    """Big-M disjunctions on one machine, with weighted start times and a free makespan."""
    durations = [random.randint(1, 20) for _ in range(random.randint(5, 7))]
    big_m, is_real = random.choice([200, 10**4, 10**5]), random.random() < 0.6
    for _ in durations:
        model.add_column(random.randint(0, 4), random.randint(0, 30), INF, is_real)
    makespan = model.add_column(1, -INF, INF, is_real)
    for first, duration in enumerate(durations):
        model.add_row({makespan: 1, first: -1}, duration)
        for second in range(first):
            order = model.add_column(0)
            model.add_row({second: 1, first: -1, order: big_m}, duration)
            model.add_row({first: 1, second: -1, order: -big_m}, durations[second] - big_m)


def generate_coloring(random: Random, model: Model) -> None:
    colors = [model.add_column(1) for _ in range(random.randint(3, 6))]
    nodes = [[model.add_column(0) for _ in colors] for _ in range(random.randint(7, 16))]
    for node in nodes:
        model.add_row(dict.fromkeys(node, 1), 1, random.choice([1, 1, 1, INF]))
    for _ in range(random.randint(len(nodes), 4 * len(nodes))):
        for first, second, color in zip(*random.sample(nodes, 2), colors, strict=True):
            model.add_row({first: 1, second: 1, color: -1}, upper=0)


def generate_redundant(random: Random, model: Model) -> None:
    """Equal blocks under linking rows, with parallel, dominated and defined columns and rows."""
    domains = [(0, 1), (0, 1), (0, 1), (0, 3), (-2, 2), (0, 40), (0, INF), (-INF, 2)]
    domains, real_share = random.sample(domains, 3), random.choice([0, 0.3, 0.6])
    size, seed = random.randint(4, 10), random.random()
    point: list[int] = []
    for block in range(random.randint(2, 5)):
        data, first = Random(seed + (block == 3)), len(point)
        for _ in range(size):
            lower, upper = data.choice(domains)
            cost = data.randint(0 if upper == INF else -5, 0 if lower == -INF else 5)
            model.add_column(cost, lower, upper, data.random() < real_share)
            point.append(data.randint(0, 1))
        for _ in range(data.randint(2, size)):
            support = data.sample(range(first, first + size), data.choice([2, 2, 3, 4]))
            terms = {j: data.choice([1, 1, 1, -1, -1, 2, -3, 0.5, 7, -40]) for j in support}
            activity = sum(a * point[j] for j, a in terms.items())
            sides = data.choice([(0, 0), (-INF, 0), (-INF, 1), (-1, INF), (-0.5, 2), (0, INF)])
            model.add_row(terms, activity + sides[0], activity + sides[1])
    for _ in range(random.randint(1, 4)):
        weights = [random.choice([0, 0, 1, 1, -2, 5]) for _ in range(size)]
        terms = {j: weights[j % size] for j in range(len(point)) if weights[j % size]}
        side = sum(a * point[j] for j, a in terms.items()) + random.randint(0, 2)
        model.add_row(terms, *random.choice([(side, side), (-INF, side), (side, INF)]))
    for _ in range(random.choice([0, 3, 8])):
        index, scale = random.randrange(len(point)), random.choice([1, 1, -1, 2, 3, 0.5])
        twin_cost = scale * model.columns[index].cost + random.choice([0, 0, 1])
        twin = model.add_column(twin_cost, *random.choice(domains), random.random() < real_share)
        for row in (row for row in model.rows if index in row.terms):
            row.terms[twin] = scale * row.terms[index]
        row = random.choice(model.rows)
        terms = {j: 3 * a for j, a in row.terms.items()}
        terms[model.add_column(random.randint(0, 2), 0, random.choice([0, 1, INF]), True)] = -1
        model.add_row(terms, 3 * row.lower - 1, 3 * row.upper + random.choice([0, -1]))


def generate_packing(random: Random, model: Model) -> None:
    """Equal bins and repeated items. Sometimes one coefficient breaks the symmetry."""
    sizes = random.choices([random.randint(15, 60) for _ in range(6)], k=random.randint(8, 15))
    items: list[dict[int, float]] = [{} for _ in sizes]
    pairs = [random.sample(range(len(sizes)), 2) for _ in range(random.choice([0, 0, 8]))]
    copy_count, overflow = random.choice([1, 1, 2]), random.choice([0, 0, 7.5])
    for _ in range(sum(sizes) * copy_count // 100 + 3):
        columns = [model.add_column(0, 0, copy_count) for _ in sizes]
        load: dict[int, float] = dict(zip(columns, sizes, strict=True))
        load.update({model.add_column(10): -100, model.add_column(0.7, 0, overflow, True): -1})
        model.add_row(load, upper=0)
        for item, column in zip(items, columns, strict=True):
            item[column] = 1
        for first, second in pairs:
            model.add_row({columns[first]: 1, columns[second]: 1}, upper=copy_count)
    for item in items:
        model.add_row(item, copy_count, copy_count)
    random.choice(model.columns).cost -= random.choice([0, 0, 1, 1e-4])


def generate_cyclic(random: Random, model: Model) -> None:
    """Rows and costs that are invariant under the shifts of a torus, and sometimes its mirror."""
    width, height = random.choice([(13, 1), (17, 1), (24, 1), (5, 4), (7, 3), (3, 3), (8, 2)])
    size, directions = width * height, random.choice([[1], [1, -1]])
    for layer in range(2):
        cost, bounds = random.randint(1, 9), random.choice([(0, 1), (0, 1), (0, 3), (-1, 1)])
        is_real = layer == 1 and random.random() < 0.3
        for _ in range(size):
            model.add_column(cost, *bounds, is_real)
    for _ in range(random.randint(1, 3)):
        support = random.sample(range(2 * size), random.randint(3, 6))
        terms = {j: random.choice([1, 1, 1, 2, 3, -1]) for j in support}
        side = max(1, sum(terms.values()) // random.choice([2, 3]))
        for shift, sign in itertools.product(range(size), directions):
            cells = [
                (sign * cell + shift) % width + (cell // width + shift // width) % height * width
                for cell in range(size)
            ]
            model.add_row({j - j % size + cells[j % size]: a for j, a in terms.items()}, side)


def generate_clauses(random: Random, model: Model) -> None:
    """Random clauses near the threshold of satisfiability, which the LP says little about."""
    count = random.randint(40, 90)
    for _ in range(count):
        model.add_column(random.randint(-3, 9))
    for _ in range(int(count * random.uniform(3.3, 4.3))):
        terms: dict[int, float] = {
            j: random.choice([1, -1]) for j in random.sample(range(count), 3)
        }
        model.add_row(terms, 1 - sum(value < 0 for value in terms.values()))
    for _ in range(random.choice([0, 6])):
        terms = {j: random.randint(1, 9) for j in random.sample(range(count), 7)}
        terms[model.add_column(2, 0, 20, random.random() < 0.5)] = -2.5
        model.add_row(terms, upper=9)


def generate_blocks(random: Random, model: Model) -> None:
    """Knapsack blocks with decimal weights, under linking rows and with shared columns."""
    shared = [
        model.add_column(15, 0, 3, random.random() < 0.5) for _ in range(random.randint(0, 2))
    ]
    for _ in range(random.randint(6, 30)):
        columns = [
            model.add_column(-random.randint(10, 60), 0, random.choice([1, 1, 1, 3]))
            for _ in range(random.randint(8, 16))
        ]
        for _ in range(random.randint(2, 5)):
            terms = {j: random.randint(100, 900) / 10 for j in random.sample(columns, 7)}
            capacity = round(sum(terms.values()) / 2, 1)
            terms.update({j: -9 for j in shared if random.random() < 0.1})
            if random.random() < 0.2:
                terms[model.add_column(random.choice([1, 2.5]), 0, INF, True)] = -1
            model.add_row(terms, upper=capacity)
    for _ in range(random.choice([0, 1, 3])):
        support = random.sample(range(len(model.columns)), len(model.columns) // 8)
        side = len(support) // 2
        sides = random.choice([(-INF, side), (side, side), (side, INF)])
        model.add_row({j: random.choice([1, 1, 2]) for j in support}, *sides)


def generate_timetable(random: Random, model: Model) -> None:
    """Events that each select one time, with big-M and periodic headways."""
    times: list[dict[int, float]] = []
    for _ in range(random.randint(5, 12)):
        slots = random.sample(range(1, 60), random.randint(3, 8))
        terms: dict[int, float] = {model.add_column(random.randint(0, 30)): slot for slot in slots}
        model.add_row(dict.fromkeys(terms, 1), random.choice([1, 1, 1, 0]), 1)
        if random.random() < 0.4:
            time = model.add_column(random.choice([0, 0.5]), 0, 60, random.random() < 0.3)
            model.add_row({**terms, time: -1}, 0, 0)
            terms = random.choice([terms, {time: 1}])
        times.append(terms)
    for _ in range(random.randint(len(times), 2 * len(times))):
        first, second = random.sample(times, 2)
        terms, headway = {**first, **{j: -a for j, a in second.items()}}, random.randint(-9, 25)
        if random.random() < 0.4:
            terms[model.add_column(0, -1, 2)] = 60
            model.add_row(terms, headway, headway + random.randint(25, 55))
        else:
            terms[model.add_column(random.randint(5, 40))] = random.choice([30, 90, 10**4])
            model.add_row(terms, headway)


def substitute_column(model: Model, index: int, scale: float, shift: float) -> None:
    """Replaces the column by `scale * x + shift`."""
    column = model.columns[index]
    model.offset += column.cost * shift
    column.cost *= scale
    column.lower, column.upper = sorted((x - shift) / scale for x in (column.lower, column.upper))
    for row in (row for row in model.rows if index in row.terms):
        row.lower, row.upper = (x - row.terms[index] * shift for x in (row.lower, row.upper))
        row.terms[index] *= scale


FAMILIES: dict[str, Callable[[Random, Model], None]] = {
    "flow": generate_flow,
    "lot-sizing": generate_lot_sizing,
    "facility": generate_facility,
    "sets": generate_sets,
    "knapsack": generate_knapsack,
    "general": generate_general,
    "scheduling": generate_scheduling,
    "coloring": generate_coloring,
    "redundant": generate_redundant,
    "packing": generate_packing,
    "cyclic": generate_cyclic,
    "clauses": generate_clauses,
    "blocks": generate_blocks,
    "timetable": generate_timetable,
}


def scale_row(row: Row, scale: float) -> None:
    row.terms = {index: value * scale for index, value in row.terms.items()}
    row.lower, row.upper = sorted([row.lower * scale, row.upper * scale])


def apply_variations(random: Random, model: Model) -> None:
    if random.random() < 0.3:
        kinds: list[list[float]] = [
            [0.1],
            [0.25],
            [1 / 3],
            [1e-3],
            [1e4],
            [1, 1.01, 0.37],
            [1, -1, 0],
        ]
        factors = random.choice(kinds)
        for column in model.columns:
            column.cost *= random.choice(factors)
    if random.random() < 0.2:
        for row in model.rows:
            scale_row(row, random.choice([1, -1, 0.1, 1e-2, 3, 1e3]))
    if random.random() < 0.15:
        for index in random.sample(range(len(model.columns)), 6):
            column = model.columns[index]
            if column.lower > -INF:
                model.add_row(
                    {index: 1, model.add_column(0, 0, INF, True): -1}, column.lower, column.lower
                )
                column.lower = -INF
    if random.random() < 0.15:
        support = random.sample(range(len(model.columns)), 8)
        side = random.randint(1, 20)
        model.add_row({index: random.randint(2, 9) for index in support}, side, side)
    if random.random() < 0.3:
        model.offset = random.choice([7, -1000, 0.5, -123.456, 10**7])
    if random.random() < 0.4:
        model.sign = -1
        for column in model.columns:
            column.cost = -column.cost
    if random.random() < 0.15:
        # Powers of two keep the feasible set exactly.
        for row in model.rows:
            scale_row(row, 2.0 ** random.randint(-8, 16))
        for index, column in enumerate(model.columns):
            if not column.is_integer:
                substitute_column(model, index, 2.0 ** random.randint(-10, 6), 0)
    if random.random() < 0.25:
        for index, column in enumerate(model.columns):
            scale = random.choice([1, -1] if column.is_integer else [1, -1, 1 / 128, 64])
            substitute_column(model, index, scale, random.choice([0, 0, 1, -3, 1000]))


def generate_model(family: str, seed: int) -> Model:
    random, model = Random(f"{family} {seed}"), Model()
    FAMILIES[family](random, model)
    apply_variations(random, model)
    return model
