"""Models whose rows have values of up to 1.7e12 beside margins of down to 1e-6."""

from generators.builder import Builder

# Epoch minutes, seconds and milliseconds, each with the margins that binary64 still resolves.
ORIGINS = [
    (28_000_000, [1e-6, 1e-7]),
    (1_700_000_000, [1e-6, 1e-5]),
    (1_700_000_000_000, [1e-4, 1e-3]),
]


def add_time(builder: Builder, time: int, relation: str, is_integer: bool) -> str:
    """Returns a column that a bound or a row limits by `time`."""
    if is_integer or builder.random.random() < 0.3:
        name = builder.add_column(0, time - 3, time + 3, is_integer)
        builder.add_row({name: 1}, builder.random.choice(["=", relation]), time)
        return name
    return builder.add_column(lower=time) if relation == ">=" else builder.add_column(upper=time)


def build_epoch_slots(builder: Builder) -> None:
    """Tasks fill a slot exactly, which a strict inequality forbids or penalizes."""
    random = builder.random
    origin, margins = random.choice(ORIGINS)
    is_integer, sign = random.random() < 0.4, random.choice([1, -1])
    tasks = [builder.add_binary(-sign * random.randint(1, 9)) for _ in range(random.randint(1, 4))]
    for _ in range(random.randint(1, 2)):
        factor, unit = random.choice([1, 1, 1.0001, 0.25, 1.1]), random.choice([1, 0.5])
        durations = {name: unit * random.randint(1, 8) * 2 for name in tasks}
        length = int(sum(random.sample(list(durations.values()), random.randint(1, len(tasks)))))
        release = origin + random.randint(0, 9999)
        terms = {name: -factor * duration for name, duration in durations.items()}
        terms[add_time(builder, release, ">=", is_integer)] = -factor
        terms[add_time(builder, release + length, "<=", is_integer)] = factor
        if not is_integer:
            terms[builder.add_column(random.choice([1e4, 1e6, 1e9]))] = 1
        builder.add_row(terms, ">=", random.choice(margins))


def build_epoch_means(builder: Builder) -> None:
    """The earliest integer times just satisfy a row whose coefficients are long fractions."""
    random = builder.random
    builder.number_format = ".17g"
    origin, share = random.choice(ORIGINS)[0], 1 / random.choice([3, 6, 7, 60])
    times = [origin + random.randint(0, 999) for _ in range(random.randint(2, 3))]
    names = [builder.add_column(random.randint(-3, 3), time, time + 6, True) for time in times]
    excess = random.choice([0, 0.001, share, 4 * share])
    builder.add_row(dict.fromkeys(names, share), "<=", round(share * sum(times) + excess, 4))
