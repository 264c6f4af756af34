"""Small models with a structure that the solver reformulates, and their near misses."""

from dataclasses import replace
from itertools import pairwise, product

from gmpy2 import mpq

from generators.builder import Builder

# Enables all steps, and lowers the sizes from which they apply to those that the oracle can solve.
SMALL_MODEL_SETTINGS = (
    "structure.enabling_sums=on",
    "structure.min_columns_per_count=1",
    "structure.min_section_length=8",
)


def perturb_model(builder: Builder) -> None:
    """Changes one coefficient, side, bound or column type, which may destroy the structure."""
    random, model = builder.random, builder.model
    row_name, name = random.choice(list(model.rows)), random.choice(list(model.columns))
    row, column = model.rows[row_name], model.columns[name]
    change = mpq(random.choice(["-1", "-0.5", "0.5", "1", "2", "1e-7", "-1e-7", "1e-4"]))
    step = 1 if change > 0 else -1
    match random.randrange(7):
        case 0 | 1:
            term = random.choice([name, random.choice(list(row.terms))])
            terms = row.terms | {term: row.terms.get(term, 0) + change}
            row = replace(
                row, terms={key: value for key, value in terms.items() if value} or row.terms
            )
        case 2:
            row = replace(row, lower=row.lower + change, upper=row.upper + change)
        case 3:
            row = replace(row, lower=row.lower - abs(change), upper=row.upper + abs(change))
        case 4:
            column = replace(column, lower=min(column.lower + step, column.upper))
        case 5:
            column = replace(column, upper=max(column.upper + step, column.lower))
        case _:
            column = replace(column, is_integer=False)
    model.rows[row_name], model.columns[name] = row, column


def shuffle_model(builder: Builder) -> None:
    """Permutes the rows and the columns, and negates or scales some rows."""
    random, model = builder.random, builder.model
    model.columns = dict(random.sample(list(model.columns.items()), len(model.columns)))
    rows, model.rows = random.sample(list(model.rows.items()), len(model.rows)), {}
    for name, row in rows:
        factor = mpq(random.choice(["1", "1", "-1", "-1", "0.1", "-3"]))
        lower, upper = sorted([factor * row.lower, factor * row.upper])
        terms = {column: factor * value for column, value in row.terms.items()}
        model.rows[name] = replace(row, lower=lower, upper=upper, terms=terms)


def add_consist(builder: Builder, ratings: list[list[float]]) -> list[str]:
    """Returns the locomotives of a train, which needs a total of each of `ratings`."""
    random = builder.random
    names = [builder.add_column(random.randint(3, 9), 0, 3, is_integer=True) for _ in ratings[0]]
    for values in ratings:
        terms = dict(zip(names, values, strict=True))
        builder.add_row(terms, ">=", random.choice([1, 2, random.uniform(0.5, 2)]) * max(values))
    builder.add_row(dict.fromkeys(names, 1), "<=", 3)
    return names


def sample_ratings(builder: Builder, type_count: int) -> list[list[float]]:
    random = builder.random
    builder.choose_export_format()
    scale, row_count = random.choice([1, 1, 0.1, 1 / 3, 1000]), random.randint(1, 2)
    return [[scale * random.randint(3, 9) for _ in range(type_count)] for _ in range(row_count)]


def build_consist_connections(builder: Builder) -> None:
    """Each train takes its locomotives from one depot or one connection."""
    random = builder.random
    ratings, is_integer = sample_ratings(builder, 2), random.random() < 0.7

    def add_bundle() -> tuple[str, list[str]]:
        switch = builder.add_binary(random.randint(0, 20))
        flows = [builder.add_column(random.randint(0, 9), 0, 3, is_integer) for _ in range(2)]
        builder.add_row(dict.fromkeys(flows, 1) | {switch: -random.randint(3, 5)}, "<=", 0)
        return switch, flows

    connection = add_bundle()
    for _ in range(2):
        bundles, relation = [connection, add_bundle()], random.choice(["=", ">="])
        builder.add_row({switch: 1 for switch, _ in bundles}, random.choice(["=", "<="]), 1)
        for index, name in enumerate(add_consist(builder, ratings)):
            builder.add_row({flows[index]: 1 for _, flows in bundles} | {name: -1}, relation, 0)


def build_licensed_consists(builder: Builder) -> None:
    """Some locomotive types need a duty with their licence."""
    random = builder.random
    ratings = sample_ratings(builder, 3)
    duties = [builder.add_binary(random.randint(5, 30)) for _ in range(5)]
    for _ in range(2):
        candidates = random.sample(duties, 4)
        builder.add_row(dict.fromkeys(candidates, 1), random.choice(["=", ">="]), 1)
        for name in add_consist(builder, ratings)[1:]:
            licensed = random.sample(candidates, random.randint(1, 3))
            builder.add_row(dict.fromkeys(licensed, -random.randint(2, 3)) | {name: 1}, "<=", 0)


def build_line_plan(builder: Builder) -> None:
    """Lines with one or two trains an hour serve overlapping ranges of sections."""
    random = builder.random
    builder.choose_export_format()
    capacity = random.choice([1, 0.1, 1 / 3, 95])
    names = [builder.add_binary(random.randint(1, 30)) for _ in range(14)]
    frequencies = {name: random.randint(1, 2) for name in names}
    builder.add_row(dict.fromkeys(random.sample(names, 4), 1), "<=", 1)
    for index in range(3):
        terms = {name: frequencies[name] for name in names[index : index + 12]}
        builder.add_range(random.randint(1, 3), terms, 5)
        for offset in 1, 3:
            loads = {name: capacity * (2 * value + offset) for name, value in terms.items()}
            builder.add_row(loads, ">=", capacity * random.randint(3, 9))


def build_line_cars(builder: Builder) -> None:
    """Each line may have further cars, which add to its capacity."""
    random = builder.random
    capacity, lines = random.choice([1, 0.1, 95]), []
    for _ in range(8):
        line = builder.add_binary(random.randint(5, 30))
        cars = builder.add_column(random.randint(1, 90) / 10, 0, random.randint(1, 3), True)
        builder.add_row({cars: 1, line: -1}, "<=", 0)
        lines.append((line, cars))
    for _ in range(6):
        base, loads = random.randint(1, 4), dict[str, float]()
        for line, cars in lines:
            loads |= {line: capacity * base, cars: capacity}
        builder.add_range(capacity * random.randint(3, 9), loads, capacity * 12)


def build_track_transfers(builder: Builder) -> None:
    """Three trains take one of three tracks, and a transfer costs or earns by both tracks."""
    random = builder.random
    trains = [[builder.add_binary(random.randint(-5, 9)) for _ in range(3)] for _ in range(3)]
    for names in trains:
        builder.add_row(dict.fromkeys(names, 1), random.choice(["=", "=", "<="]), 1)
    # Integer products without limits would have too many points to count.
    has_limits, is_integer = random.choice([(False, False), (True, False), (True, True)])
    for first, second in pairwise(trains):
        for factors in product(first, second):
            if random.random() < 0.8:
                name = builder.add_column(random.randint(-9 * has_limits, 9), 0, 1, is_integer)
                builder.add_row({name: 1} | dict.fromkeys(factors, -1), ">=", -1)
                for factor in factors * has_limits:
                    builder.add_row({name: 1, factor: -1}, "<=", 0)
