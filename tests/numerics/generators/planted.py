"""Unstructured models whose rows are tight near a planted point."""

import math
from collections.abc import Callable

from generators.builder import Builder
from oracle.model import OrderedSet

RELATIONS = {-1: ">=", 0: "=", 1: "<="}
EDGE_FEATURES = ["margin", "near_integer", "rounded", "cancelling", "parallel", "amplified"]


def sample_terms(
    builder: Builder, point: dict[str, float], sample_magnitude: Callable[[], float]
) -> tuple[dict[str, float], float]:
    """Returns up to four terms, and their activity at `point`."""
    random = builder.random
    names = random.sample(list(point), min(len(point), random.choice([1, 2, 2, 3, 3, 4])))
    terms = {name: random.choice([-1, 1]) * sample_magnitude() for name in names}
    return terms, sum(value * point[name] for name, value in terms.items())


def add_edge_column(builder: Builder, features: list[str], is_integer: bool) -> tuple[str, float]:
    random = builder.random
    lower = random.choice([0, 0, 0, -1, 3])
    width = random.choice([1, 1, 2, 3] if is_integer else [1, 1, 4, 20])
    inner = random.randint(0, width) if is_integer else random.randint(0, 20 * width) / 20
    bounds: list[float] = [lower, lower + width]
    for index, sign in enumerate([1, -1]):
        if is_integer and "near_integer" in features and random.random() < 0.3:
            bounds[index] += sign * random.choice([1e-9, 1e-7, 9e-7, 1e-6, 1.1e-6, -1e-7])
        elif not is_integer and "margin" in features and random.random() < 0.05:
            bounds[index] += sign * 1e-6
    cost = random.randint(-50, 50) / random.choice([1, 1, 100])
    name = builder.add_column(cost, bounds[0], bounds[1], is_integer)
    return name, lower + random.choice([0, width, inner, inner])


def add_edge_row(builder: Builder, features: list[str], point: dict[str, float]) -> None:
    random = builder.random
    feature = random.choice(features) if random.random() < 0.7 else None
    scales = [1, 50, 1000] if feature == "amplified" else [1, 1, 0.5]
    terms, side = sample_terms(builder, point, lambda: random.randint(1, 5) * random.choice(scales))
    sign, first_name = random.choice([-1, 1, -1, 1, 0]), next(iter(terms))
    if feature == "amplified":
        side += random.choice([-9, -4, -1, 1, 2]) * 1e-5
    elif feature == "rounded":
        denominator, decimal_count = random.choice([3, 7, 9]), random.choice([6, 7, 8, 9, 12])
        terms = {name: round(value / denominator, decimal_count) for name, value in terms.items()}
        side = round(side / denominator, decimal_count)
    elif feature == "margin" and random.random() < 0.3:
        terms[first_name] += sign * 1e-6
    elif feature == "margin":
        side -= sign * 1e-6
    elif feature == "near_integer":
        side += random.choice([-1e-7, -1e-9, -1e-12, 1e-12, 1e-9, 1e-7])
    else:
        side += sign * random.choice([0, 0, 1])
    builder.add_row(terms, RELATIONS[sign], round(side, 12))
    if sign and feature == "parallel":
        terms[first_name] += random.choice([-1, 1]) * random.choice([3e-9, 3e-7, 3e-5])
        builder.add_row(terms, RELATIONS[-sign], round(side - sign * random.choice([0, 0, 1]), 12))


def build_edge(builder: Builder, max_continuous_count: int = 3) -> None:
    """Has one or two of `EDGE_FEATURES`, each of which brings points to the edge of a tolerance."""
    random = builder.random
    features = random.sample(EDGE_FEATURES, random.randint(1, 2))
    kinds = [True] * random.randint(1, 4) + [False] * random.randint(0, max_continuous_count)
    point = dict(add_edge_column(builder, features, is_integer) for is_integer in kinds)
    for _ in range(random.randint(1, 4)):
        add_edge_row(builder, features, point)
    for _ in range(random.randint(1, 2) * ("cancelling" in features)):
        cents = random.randint(10**10, 10**11)
        purchase = builder.add_binary(cents / 100)
        sale = builder.add_binary((random.randint(-3, 3) - cents) / 100)
        builder.add_row({purchase: 1, sale: -1}, ">=", 0)


def build_integer_edge(builder: Builder) -> None:
    build_edge(builder, max_continuous_count=0)


def build_mixed_magnitudes(builder: Builder) -> None:
    """Coefficients from 1e-4 to 1e5, with sides and bounds that stand for infinity."""
    random, point = builder.random, dict[str, float]()
    builder.number_format = random.choice([".15g", ".15g", ".17g", ".6f", ".9g"])
    for index in range(random.randint(4, 10)):
        cost = random.randint(-50, 50) * random.choice([1, 1, 0.01, 1000])
        if index % 3 == 0:
            point[builder.add_column(cost, 0, 5, is_integer=True)] = random.randint(0, 5)
        else:
            upper = 10 ** random.randint(0, 5)
            name = builder.add_column(cost, random.choice([0, 0, -upper]), upper)
            point[name] = random.choice([0, random.randint(0, 100) * upper / 100])
    for _ in range(random.randint(3, 9)):
        terms, side = sample_terms(
            builder, point, lambda: random.randint(10, 99) * 10.0 ** random.randint(-5, 3)
        )
        below, above = (random.choice([0, 0, 1, 1e16, math.inf, math.inf]) for _ in range(2))
        builder.add_range(side - below, terms, side + (above if below <= 1 else 0))


def build_rays(builder: Builder) -> None:
    """Free columns and dependent rows, so that the last digit decides if the model is bounded."""
    random, point = builder.random, dict[str, float]()
    builder.choose_export_format()
    point[builder.add_column(random.randint(-9, 90), 0, 3, is_integer=True)] = 1
    for _ in range(random.randint(2, 4)):
        cost = random.choice([0, random.randint(-3, 9)])
        point[builder.add_column(cost, random.choice([0, 0, -math.inf]))] = random.randint(0, 9)
    for _ in range(random.randint(1, 3)):
        terms, side = sample_terms(builder, point, lambda: random.randint(1, 9))
        builder.add_row(terms, ">=", side)
        divisor, width = random.choice([1, 3, 4, 7]), random.choice([-0.01, 0, 0, 1, 10])
        divided_terms = {name: value / divisor for name, value in terms.items()}
        builder.add_row(divided_terms, "<=", (side + width) / divisor)


def build_large_integers(builder: Builder) -> None:
    """Narrow integer ranges, with values, coefficients or costs whose products reach 1e14."""
    random, point = builder.random, dict[str, float]()
    exponent, divisor = random.choice([0, 0, 6, 9, 12]), random.choice([1, 1, 100])
    magnitude = 10 ** random.randint(0, 12 - exponent)

    def sample_magnitude() -> float:
        return float(random.randint(1, 9) * magnitude + random.randint(0, 9)) / divisor

    for _ in range(random.randint(2, 6)):
        lower = random.choice([0, 1, 1, -1]) * 10**exponent
        cost, width = random.choice([-1, 1]) * sample_magnitude(), random.randint(1, 3)
        name = builder.add_column(cost, lower, lower + width, is_integer=True)
        point[name] = lower + random.randint(0, width)
    for _ in range(random.randint(1, 3)):
        terms, side = sample_terms(builder, point, sample_magnitude)
        relation = random.choice(["<=", ">=", "<=", ">=", "="])
        builder.add_row(terms, relation, round(side + random.choice([0, 0, 1, -1]) / divisor, 2))


def build_logic(builder: Builder) -> None:
    """Indicators, ordered sets and semicontinuous columns."""
    random, point = builder.random, dict[str, float]()
    builder.choose_export_format()
    integer_probability, denominator = random.choice([0, 0.3, 1]), random.choice([1, 3, 4, 7])
    for _ in range(random.randint(3, 5)):
        is_integer, is_semicontinuous = random.random() < integer_probability, random.random() < 0.2
        step = 1 if is_integer else 1 / denominator
        lower = step * (2 if is_semicontinuous else random.choice([0, 0, -2]))
        upper = 4 if is_integer else random.choice([4 * step, 100, 1e6])
        name = builder.add_column(
            random.randint(-9, 20), lower, upper, is_integer, is_semicontinuous
        )
        point[name] = step * random.choice([0, 2, 3, 4])
    switches = [builder.add_binary(random.randint(-90, 90)) for _ in range(2)]
    for _ in range(random.randint(2, 6)):
        terms, side = sample_terms(builder, point, lambda: random.randint(1, 9) / denominator)
        sign = random.choice([-1, 1, -1, 1, 0])
        if random.random() < 0.6:
            indicator = (random.choice(switches), random.randint(0, 1))
            side -= sign * random.choice([0, 1e-6, 1e-4, 1])
            builder.add_row(terms, RELATIONS[sign], side, indicator)
        else:
            builder.add_row(terms, RELATIONS[sign], side + sign * random.choice([0, 1]))
    if random.random() < 0.4:
        ordered_set = OrderedSet(random.randint(1, 2), random.sample(list(point), 3))
        builder.model.ordered_sets.append(ordered_set)


def build_rounded_lp(builder: Builder) -> None:
    """More rows than columns are tight at one point, up to their rounding."""
    random, point = builder.random, dict[str, float]()
    builder.choose_export_format()
    for _ in range(random.randint(4, 16)):
        point[builder.add_column(random.randint(1, 9))] = random.choice([0, random.random()])
    for _ in range(len(point) + random.randint(-3, 1)):
        terms, side = sample_terms(
            builder, point, lambda: random.uniform(0.001, 1) * random.choice([1, 1, 100])
        )
        builder.add_row(terms, random.choice(["=", "<=", ">="]), side)
