"""Planning models that are tight by construction, in the number formats of common exports."""

import math
from itertools import combinations, pairwise

from generators.builder import Builder


def sample_shares(builder: Builder, count: int) -> list[float]:
    weights = [builder.random.randint(1, 30) for _ in range(count)]
    return [weight / sum(weights) for weight in weights]


def build_transport(builder: Builder) -> None:
    """The supply equals the demand up to rounding, or is slightly less."""
    random = builder.random
    builder.choose_export_format()
    scale, supply_share = random.choice([1, 10, 1e4, 1e7]), random.choice([1, 1, 1, 0.999999, 0.95])
    demands = [random.uniform(5, 35) * scale for _ in range(4)]
    flows = [[builder.add_column(random.uniform(1, 9)) for _ in demands] for _ in range(3)]
    for names in flows:
        builder.add_row(dict.fromkeys(names, 1), "<=", supply_share * sum(demands) / 3)
        for name, demand in zip(names[:2], demands, strict=False):
            is_open = builder.add_binary(random.uniform(10, 40) * scale)
            builder.add_row({name: 1, is_open: -demand}, "<=", 0)
    for index, demand in enumerate(demands):
        builder.add_row({names[index]: 1 for names in flows}, "=", demand)


def build_blend(builder: Builder) -> None:
    """The contents of each material sum to 1, so the rows are dependent up to their rounding."""
    random = builder.random
    builder.choose_export_format()
    scale, relation = random.choice([1, 1, 100, 1e4]), random.choice(["=", ">="])
    contents = {
        builder.add_column(random.uniform(1, 9)): sample_shares(builder, 4) for _ in range(6)
    }
    for name in contents:
        lot_count = builder.add_column(random.uniform(5, 30) * scale, 0, 4, is_integer=True)
        builder.add_row({name: 1, lot_count: -25 * scale}, "<=", 0)
    volume = random.uniform(10, 90) * scale
    recipe = random.sample(list(contents), random.randint(2, 5))
    builder.add_row(dict.fromkeys(contents, 1), "=", volume)
    for index in range(4):
        side = volume * sum(contents[name][index] for name in recipe) / len(recipe)
        builder.add_row({name: contents[name][index] for name in contents}, relation, side)


def build_facility(builder: Builder) -> None:
    """Three depots hold the whole demand, which amplifies any violation of a share."""
    random = builder.random
    builder.choose_export_format()
    scale, has_links = 10 ** random.randint(1, 7), random.random() < 0.5
    demands = [random.uniform(1, 9) * scale for _ in range(random.randint(2, 5))]
    shares = [[builder.add_column(x * random.uniform(1, 5)) for x in demands] for _ in range(4)]
    for names in shares:
        is_open = builder.add_binary(random.uniform(10, 40) * scale)
        loads = dict(zip(names, demands, strict=True))
        builder.add_row(loads | {is_open: -sum(demands) / 3}, "<=", 0)
        for name in names * has_links:
            builder.add_row({name: 1, is_open: -1}, "<=", 0)
    for customer_names in zip(*shares, strict=True):
        builder.add_row(dict.fromkeys(customer_names, 1), "=", 1)


def build_markov(builder: Builder) -> None:
    """The stationary distribution of a decision process, with one redundant balance row."""
    random = builder.random
    builder.choose_export_format()
    states, has_switches = range(random.randint(3, 7)), random.random() < 0.5
    balances: list[dict[str, float]] = [{} for _ in states]
    frequencies = []
    for state in [*states, *states]:
        name = builder.add_column(random.uniform(1, 90) * random.choice([1, 1, 1000]))
        frequencies.append(name)
        balances[state][name] = 1
        for target, share in zip(random.sample(states, 3), sample_shares(builder, 3), strict=True):
            balances[target][name] = balances[target].get(name, 0) - share
    for name in frequencies[: len(states) * has_switches]:
        builder.add_row({name: 1, builder.add_binary(random.randint(1, 9)): -1}, "<=", 0)
    for balance in balances:
        builder.add_row(balance, "=", 0)
    builder.add_row(dict.fromkeys(frequencies, 1), "=", 1)


def build_regression(builder: Builder) -> None:
    """Minimizes the largest or the total error of a fit that uses two of three features."""
    random = builder.random
    builder.choose_export_format()
    scale, big_m = random.choice([1, 100, 1e4]), random.choice([1e2, 1e4, 1e6])
    weights = [builder.add_column(lower=-math.inf) for _ in range(3)]
    switches = [builder.add_binary() for _ in weights]
    for weight, switch in zip(weights, switches, strict=True):
        for sign in (1, -1):
            builder.add_row({weight: sign, switch: -big_m * scale}, "<=", 0)
    builder.add_row(dict.fromkeys(switches, 1), "<=", 2)
    cost, is_total = random.choice([1, 1e4]), random.random() < 0.5
    largest_error = builder.add_column(cost)
    for _ in range(random.randint(4, 12)):
        terms = {weight: random.uniform(-3, 3) for weight in weights}
        target = (sum(terms.values()) + random.uniform(-1, 1)) * scale
        if is_total:
            errors = {builder.add_column(cost): sign for sign in (1, -1)}
            builder.add_row(terms | errors, "=", target)
        else:
            builder.add_row(terms | {largest_error: 1}, ">=", target)
            builder.add_row(terms | {largest_error: -1}, "<=", target)


def build_lot_sizing(builder: Builder) -> None:
    """Batches of a fractional size meet round demands. Shortages have a large penalty."""
    random = builder.random
    builder.choose_export_format()
    sizes = [100 / random.choice([3, 6, 7, 9]) for _ in range(random.randint(1, 2))]
    penalty, inflow = random.choice([0, 0, 1e3, 1e6, 1e9]), dict[str, float]()
    for _ in range(random.randint(2, 3)):
        stock = builder.add_column(random.uniform(0.1, 9))
        terms = {builder.add_column(random.uniform(20, 50), 0, 12, True): size for size in sizes}
        if penalty:
            terms[builder.add_column(penalty)] = 1
        builder.add_row(terms | inflow | {stock: -1}, "=", random.choice([30, 50, 70, 100, 130]))
        inflow = {stock: 1}


def build_power_flow(builder: Builder) -> None:
    """Large coefficients tie each flow to free angles."""
    random = builder.random
    builder.choose_export_format()
    nodes, penalty = range(random.randint(3, 6)), random.choice([0, 1e4, 1e6])
    angles = [
        builder.add_column(lower=-math.inf) if node else builder.add_column(upper=0)
        for node in nodes
    ]
    balances: list[dict[str, float]] = [{} for _ in nodes]
    for tail, head in [*pairwise(nodes), *random.sample(list(combinations(nodes, 2)), 2)]:
        flow, susceptance = builder.add_column(0, -80, 80), random.uniform(300, 6000)
        builder.add_row({flow: 1, angles[tail]: susceptance, angles[head]: -susceptance}, "=", 0)
        balances[tail][flow], balances[head][flow] = -1, 1
    for balance in balances[::2]:
        output = builder.add_column(random.randint(10, 50))
        builder.add_row({output: 1, builder.add_binary(random.randint(500, 3000)): -200}, "<=", 0)
        balance[output] = 1
    for balance in balances:
        slacks = {builder.add_column(penalty): sign for sign in (1, -1) if penalty}
        builder.add_row(balance | slacks, "=", random.uniform(5, 40))


def build_big_m_schedule(builder: Builder) -> None:
    """Disjunctions with a large big-M or indicators, on times that may count from an epoch."""
    random = builder.random
    builder.choose_export_format()
    origin, big_m = random.choice([0, 0, 1e5, 1.7e9]), random.choice([0, 1e3, 1e5, 1e6, 1e7, 1e9])
    durations = {}
    for _ in range(random.randint(3, 4)):
        release = origin + random.randint(0, 600) / 60
        start = builder.add_column(0, release, origin + 100)
        durations[start] = random.randint(30, 500) / 60
        lateness = builder.add_column(random.choice([1, 7.5, 42, 5000]))
        builder.add_row({start: 1, lateness: -1}, "<=", release + random.randint(0, 300) / 60)
    for pair in combinations(durations, 2):
        order = builder.add_binary()
        for value, (first, second) in enumerate([pair, pair[::-1]]):
            terms = {second: 1, first: -1, order: -big_m if value else big_m}
            side = durations[first] - value * big_m
            builder.add_row(terms, ">=", side, None if big_m else (order, value))


def build_share_quantities(builder: Builder) -> None:
    """Integer quantities are a demand times a share that has a limit."""
    random = builder.random
    demand, decimal_count, shares = random.randint(100, 9000), random.choice([2, 4, 5, 6, 8]), []
    for _ in range(3):
        shares.append(builder.add_column(upper=1))
        quantity = builder.add_column(random.randint(200, 900) / 100, is_integer=True)
        limit = round(random.randint(demand // 3, 2 * demand // 3) / demand, decimal_count)
        builder.add_row({shares[-1]: demand, quantity: -1}, "=", 0)
        builder.add_row(
            {shares[-1]: 1, builder.add_binary(random.randint(9, 900)): -limit}, "<=", 0
        )
    builder.add_row(dict.fromkeys(shares, 1), "=", 1)


def build_task_chain(builder: Builder) -> None:
    """Consecutive tasks miss their deadline by a margin that many small violations would undo."""
    random = builder.random
    decimal_count, margin = random.choice([0, 2, 5, 6, 12]), random.choice([0, 1e-6, 1e-5, 1e-4])
    times, total = [builder.add_column() for _ in range(random.choice([3, 12, 30]))], 0.0
    for index, (first, second) in enumerate(pairwise(times)):
        duration = round(random.uniform(10, 99), decimal_count)
        speedup = {builder.add_binary(random.randint(100, 900)): 5} if index < 4 else {}
        builder.add_row(
            {second: 1, first: -1} | speedup, random.choice([">=", ">=", "="]), duration
        )
        total += duration
    builder.add_row({times[-1]: 1}, "<=", total - margin)


def build_amplified_link(builder: Builder) -> None:
    """A closed depot could ship the demand through a tiny violation of `share <= open`."""
    random = builder.random
    flows = []
    for _ in range(random.randint(1, 3)):
        source = builder.add_binary(random.randint(20, 900))
        factors = random.choice([[1e4], [1e7], [1e9], [3600.0, 1e3], [1e4 / 3, 1e3]])
        for factor in [1, *factors]:
            target = builder.add_column(random.choice([0, 0, 1.5]))
            builder.add_row({target: 1, source: -factor}, "<=", 0)
            source = target
        flows.append(source)
    builder.add_row(dict.fromkeys(flows, 1), "=", random.choice([1e-5, 0.003, 1 / 3, 1, 5, 20000]))
