"""Small random models with the features that commonly cause wrong answers."""

import random


def draw_coefficient(generator, style):
    sign = generator.choice([1, 1, -1])
    if style == "unit":
        return sign
    if style == "decimal":
        return sign * generator.randint(1, 400) / 20
    if style == "big_m" and generator.random() < 0.15:
        return sign * generator.choice([1000, 10_000])
    return sign * generator.randint(1, 20)


def create_job(seed):
    """Returns an MPS text and job options. The rows are built around one point of the box."""
    generator = random.Random(seed)
    is_counting = generator.random() < 0.25
    style = generator.choice(["unit", "integer"] + ([] if is_counting else ["decimal", "big_m"]))
    column_count = generator.randint(2, 12 if is_counting else 30)
    continuous_fraction = 0 if is_counting else generator.choice([0, 0.3, 0.6])
    is_integer = [generator.random() >= continuous_fraction for _ in range(column_count)]
    boxes = [
        generator.choice([(0, 1), (0, 1), (0, 1), (0, 5), (-2, 2), (3, 3)]) for _ in is_integer
    ]
    point = [generator.randint(*box) for box in boxes]
    costs = [draw_coefficient(generator, style) * generator.choice([0, 1, 1, 3]) for _ in point]
    constant = generator.choice([0, 7, -100])
    columns = [[f" x{index} obj {cost}"] for index, cost in enumerate(costs)]
    rows, right_sides, ranges, bounds = [], [f" rhs obj {-constant}"], [], []
    for row in range(generator.randint(1, column_count)):
        activity = 0
        for index in generator.sample(range(column_count), generator.randint(1, column_count)):
            coefficient = draw_coefficient(generator, style)
            columns[index].append(f" x{index} r{row} {coefficient}")
            activity += coefficient * point[index]
        kind, slack = generator.choice("LLLGGGE"), generator.choice([0, 1, 3, 10, 10, -1])
        rows.append(f" {kind} r{row}")
        right_sides.append(f" rhs r{row} {activity + slack * {'L': 1, 'G': -1, 'E': 0}[kind]:.2f}")
        if kind != "E" and generator.random() < 0.2:
            ranges.append(f" range r{row} {generator.randint(3, 30)}")
    for index, (lower, upper) in enumerate(boxes):
        if is_integer[index]:
            columns[index] = [" M 'MARKER' 'INTORG'", *columns[index], " M 'MARKER' 'INTEND'"]
        is_free = not is_integer[index] and generator.random() < 0.15
        bounds += [f" FR b x{index}"] * is_free or [
            f" LO b x{index} {lower}",
            f" UP b x{index} {upper}",
        ]
    lines = ["NAME random", "OBJSENSE", generator.choice(["    MIN", "    MAX"]), "ROWS", " N obj"]
    lines += [*rows, "COLUMNS", *(line for column in columns for line in column)]
    lines += ["RHS", *right_sides, "RANGES", *ranges, "BOUNDS", *bounds, "ENDATA", ""]
    options = ["--count"] if is_counting else generator.choice([[], [], ["--gap", "0.05"]])
    if generator.random() < 0.3:
        objective = constant + sum(cost * value for cost, value in zip(costs, point, strict=True))
        options = [*options, f"--cutoff={objective + generator.choice([0, 0, -9.5, 9]):.2f}"]
    return "\n".join(lines), options


def create_block_model(is_linked):
    """Returns the LP and the .dec text of covering blocks, which are too many for one tree."""
    generator, block_count, costs, rows, sections = random.Random(1), 12, {}, [], []

    def add_row(columns):
        terms = {column: generator.randint(3, 9) for column in columns}
        expression = " + ".join(f"{value} x{column}" for column, value in terms.items())
        rows.append(f"r{len(rows)}: {expression} >= {round(0.45 * sum(terms.values()))}")
        return f"r{len(rows) - 1}"

    for block in range(block_count):
        # The first block usually takes several tasks. Linked blocks share a column with the next.
        first_column = max(0, len(costs) - is_linked)
        columns = range(first_column, first_column + (30 if block else 50))
        costs |= {column: generator.randint(500, 900) / 100 for column in columns}
        names = [add_row(generator.sample(columns, 6)) for _ in range(2 * len(columns))]
        sections += [f"BLOCK {block}", *names]
    if is_linked:
        add_row(generator.sample(list(costs), 60))
    objective = " + ".join(f"{cost} x{column}" for column, cost in costs.items())
    binaries = [f"x{column}" for column in costs]
    lines = ["Minimize", objective, "Subject To", *rows, "Binaries", *binaries, "End"]
    return "\n".join(lines), "\n".join(["NBLOCKS", str(block_count), *sections])
