"""Models whose equations define one quantity by others, so that presolve substitutes them."""

import math

from generators.builder import Builder
from oracle.model import OrderedSet


def build_cost_total(builder: Builder) -> None:
    """The objective is a variable, whose row mixes small prices with large penalties."""
    random = builder.random
    builder.choose_export_format()
    penalty, total = random.choice([1e3, 1e6, 1e9]), builder.add_column(1, -math.inf)
    costs: dict[str, float] = {total: -1}
    for _ in range(random.randint(2, 4)):
        amount, shortage = builder.add_column(), builder.add_column()
        truck_count, capacity = builder.add_column(0, 0, 3, True), random.uniform(5, 20)
        builder.add_row({amount: 1, truck_count: -capacity}, "<=", 0)
        builder.add_row({amount: 1, shortage: 1}, "=", capacity * random.choice([1, 1.5, 2, 3]))
        costs |= {amount: random.uniform(0.001, 9), shortage: penalty, truck_count: 250}
    builder.add_row(costs, random.choice(["=", "<="]), 0)


def build_cash_flow(builder: Builder) -> None:
    """Interest or decay compounds over the periods, and whole bonds cover the payments."""
    random = builder.random
    builder.choose_export_format()
    factor, scale = (
        random.choice([1 + 0.05 / 12, 1.1, 0.99, 1 / 3, 0.01]),
        10 ** random.randint(0, 7),
    )
    bonds = [builder.add_column(random.uniform(3, 9) * scale, 0, 9, True) for _ in range(3)]
    balance = builder.add_column(1)
    for _ in range(random.randint(3, 12)):
        coupons = {bond: random.uniform(0, 2) * scale for bond in random.sample(bonds, 2)}
        previous_balance, balance = balance, builder.add_column()
        terms = coupons | {previous_balance: factor, balance: -1}
        builder.add_row(terms, "=", random.uniform(1, 9) * scale)


def build_piecewise_cost(builder: Builder) -> None:
    """Convex combinations of breakpoints, which the demand meets exactly in some models."""
    random = builder.random
    builder.choose_export_format()
    scale, outputs, demand = 10 ** random.randint(0, 6), [], 0.0
    for _ in range(random.randint(1, 3)):
        breakpoints = sorted(random.uniform(0, 9) * scale for _ in range(4))
        weights = [
            builder.add_column(math.sqrt(x) * random.uniform(8, 12), 0, 1) for x in breakpoints
        ]
        outputs.append(builder.add_column(random.uniform(0, 1)))
        builder.add_row(dict.fromkeys(weights, 1), "=", 1)
        builder.add_row(dict(zip(weights, breakpoints, strict=True)) | {outputs[-1]: -1}, "=", 0)
        builder.model.ordered_sets.append(OrderedSet(2, weights))
        demand += random.choice([*breakpoints, sum(breakpoints) / 4])
    builder.add_row(dict.fromkeys(outputs, 1), random.choice(["=", ">="]), demand)


def build_portfolio(builder: Builder) -> None:
    """Minimum positions, tiny returns, and limits whose sum is the whole budget."""
    random = builder.random
    builder.choose_export_format()
    limit, return_scale = 1 / random.choice([3, 4, 6, 7]), random.choice([1e-7, 1e-4, 1, 1e6])
    shares = [
        builder.add_column(
            -random.random() * return_scale, limit / 2, limit, is_semicontinuous=True
        )
        for _ in range(7)
    ]
    builder.add_row(dict.fromkeys(shares, 1), "=", 1)
    risk_scale = random.choice([1e-6, 1e-3, 1])
    builder.add_row({name: random.random() * risk_scale for name in shares}, "<=", risk_scale / 2)


def build_scaled_units(builder: Builder) -> None:
    """A model with small integer data, whose rows and continuous columns have changed units."""
    random, point = builder.random, dict[str, int]()
    builder.number_format = random.choice([".15g", ".17g", ".12g"])
    factors, units = [1, 1, 1e-6, 1e-3, 1 / 60, 0.3048, 3600, 1e6], dict[str, float]()
    for index in range(random.randint(3, 8)):
        unit = random.choice(factors) if index % 2 else 1
        name = builder.add_column(random.randint(-9, 9) * unit, 0, 6 / unit, index % 2 == 0)
        point[name], units[name] = random.randint(0, 6), unit
    for _ in range(random.randint(2, 6)):
        terms = {name: random.randint(-5, 5) for name in random.sample(list(point), 3)}
        side, factor = (
            sum(value * point[name] for name, value in terms.items()),
            random.choice(factors),
        )
        scaled_terms = {name: value * units[name] * factor for name, value in terms.items()}
        builder.add_row(scaled_terms, random.choice(["=", "<=", ">="]), side * factor)
