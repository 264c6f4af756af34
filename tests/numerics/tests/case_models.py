"""Generators of the cases' larger models. Each returns LP text, or that and a planted point."""

import itertools
import math
import random
import tempfile
from pathlib import Path

import pulp

DATA_DIRECTORY = Path(__file__).parents[1] / "cases/data"
ROUNDED_ROW = "first + second >= 0.333333"


def format_tour(seed):
    """Minimizes the distance and lateness of 6 stops, with times from 1e9 on."""
    generator = random.Random(seed)
    digit_count, origin = generator.choice([1, 3, 6]), generator.choice([1e9, 1.7e9, 4e9])
    points = [(generator.uniform(0, 25), generator.uniform(0, 25)) for _ in range(6)]
    arcs = list(itertools.permutations(range(len(points)), 2))
    costs, rows, bounds = [], [], []
    for source, target in arcs:
        distance = round(math.dist(points[source], points[target]), digit_count)
        costs.append(f"{distance} arc{source}{target}")
        if target:
            terms = f"time{source} - time{target} + 1000 arc{source}{target}"
            rows.append(f"{terms} <= {1000 - distance:.{digit_count}f}")
    for stop in range(len(points)):
        for end in range(2):
            names = [f"arc{arc[0]}{arc[1]}" for arc in arcs if arc[end] == stop]
            rows.append(" + ".join(names) + " = 1")
        earliest = round(origin + (generator.uniform(10, 70) if stop else 0), digit_count)
        costs.append(f"{generator.randint(1, 99)} lateness{stop}")
        rows.append(f"time{stop} - lateness{stop} <= {earliest + 10:.{digit_count}f}")
        bounds.append(f"{earliest} <= time{stop} <= {earliest + 120:.{digit_count}f}")
    binaries = [f"arc{source}{target}" for source, target in arcs]
    header = ["Minimize", " + ".join(costs), "Subject To"]
    return "\n".join([*header, *rows, "Bounds", *bounds, "Binary", *binaries, "End\n"])


def format_covering_lp(seed, column_count):
    rng = random.Random(seed)
    costs = [f"{rng.randint(100, 999)} x{column}" for column in range(column_count)]
    lines = ["Minimize", " cost: " + "\n + ".join(costs), "Subject To"]
    for row in range(column_count):
        columns = rng.sample(range(column_count), 8)
        terms = " + ".join(f"{rng.uniform(0.1, 9):.2f} x{column}" for column in columns)
        lines.append(f" r{row}: {terms} >= {rng.randint(50, 99)}")
    return "\n".join([*lines, "End\n"])


def format_tied_assignment(size):
    """Returns an assignment problem with the optimum `size`, which many assignments attain."""
    rng, indices = random.Random(1), range(size)
    names = [f"x{row}_{column}" for row in indices for column in indices]
    costs = [f"{rng.choice([1, 1, 1, 2, 3])} {name}" for name in names]
    lines = ["Minimize", " cost: " + "\n + ".join(costs), "Subject To"]
    for index in indices:
        lines.append(f" crew{index}: " + " + ".join(f"x{index}_{j}" for j in indices) + " = 1")
        lines.append(f" duty{index}: " + " + ".join(f"x{j}_{index}" for j in indices) + " = 1")
    return "\n".join([*lines, "Binary", *names, "End\n"])


def format_coloring(lower_bound, color_count=10):
    """Returns the colouring of the Mycielski graph with 23 vertices, whose optimum is 5."""
    edges, vertex_count, colors = [(0, 1)], 2, range(color_count)
    for _ in range(3):
        copies = [(a, b + vertex_count) for u, v in edges for a, b in [(u, v), (v, u)]]
        edges += copies + [(vertex_count + v, 2 * vertex_count) for v in range(vertex_count)]
        vertex_count = 2 * vertex_count + 1
    lines = ["Minimize", " cost: " + " + ".join(f"y{k}" for k in colors) + " + 0 unrelated"]
    lines.append("Subject To")
    for v in range(vertex_count):
        lines.append(f" vertex{v}: " + " + ".join(f"x{v}_{k}" for k in colors) + " = 1")
    lines += [f" e{u}_{v}_{k}: x{u}_{k} + x{v}_{k} - y{k} <= 0" for u, v in edges for k in colors]
    lines += ["Bounds", f" {lower_bound} <= unrelated <= 1", "Binary"]
    lines += [f" x{v}_{k}" for v in range(vertex_count) for k in colors]
    return "\n".join([*lines, *(f" y{k}" for k in colors), "End\n"])


def format_classification(seed):
    """Minimizes misclassified points. A zero classifier violates each row by the whole margin."""
    rng = random.Random(seed)
    margin, rows, names = 1e-6, [], [f"miss{i}" for i in range(14)]
    for name in names:
        first, second = rng.uniform(0, 5), rng.uniform(0, 5)
        sign = "+" if first - second + rng.uniform(-3, 3) > 0 else "-"
        terms = f"{sign} {first:.6f} u {sign} {second:.6f} v {sign} w"
        rows.append(f"{terms} + 1000 {name} >= {margin}")
    rows.append("share - 0.150001 bonus >= 0")
    bounds = ["-1 <= u <= 1", "-1 <= v <= 1", "-1 <= w <= 1", "share <= 1"]
    return format_lp(" + ".join(names) + " + share - bonus", rows, bounds, [*names, "bonus"])


def format_schedule(seed):
    """Has 15 consecutive tasks that miss the deadline unless one is shortened at a cost."""
    rng = random.Random(seed)
    durations = [round(rng.uniform(10, 99), 5) for _ in range(15)]
    names = [f"fast{i}" for i in range(15)]
    rows = [f"t{i + 1} - t{i} + 5 fast{i} >= {value}" for i, value in enumerate(durations)]
    rows.append(f"t15 <= {sum(durations) - 0.00001:.5f}")
    return format_lp(" + ".join(f"{rng.randint(100, 900)} {x}" for x in names), rows, [], names)


def format_lp(objective, rows, bounds, binaries):
    rows = [f" row{index}: {row}" for index, row in enumerate(rows)]
    lines = ["Minimize", f" cost: {objective}", "Subject To", *rows, "Bounds", *bounds]
    return "\n".join([*lines, "Binary", *binaries, "End\n"])


def format_free_regression(seed, column_count, row_count):
    rng = random.Random(seed)
    costs = [f"over{row} + under{row}" for row in range(row_count)]
    lines = ["Minimize", " error: " + "\n + ".join(costs), "Subject To"]
    for row in range(row_count):
        columns = rng.sample(range(column_count), 6)
        terms = " ".join(f"{rng.uniform(-1, 1):+.6f} x{column}" for column in columns)
        lines.append(f" r{row}: {terms} + over{row} - under{row} = {rng.uniform(-10, 10):.5f}")
    bounds = map(" x{} free".format, range(column_count))
    return "\n".join([*lines, "Bounds", *bounds, "End\n"])


def format_budgeted_transport(seed, budget, site_count=165):
    """A transportation LP with a total-cost variable, and a penalty of 1e6 on shortages."""
    rng, sites = random.Random(seed), range(site_count)
    costs = [f"{rng.uniform(10, 990):.2f} x{i}_{j}" for i in sites for j in sites]
    costs += [f"1000000 shortage{i}" for i in sites]
    rows = [" + ".join(costs) + " - total <= 0"]
    for i in sites:
        supply = " + ".join(f"x{i}_{j}" for j in sites)
        rows.append(f"{supply} + shortage{i} = {rng.uniform(1, 50):.2f}")
        rows.append(" + ".join(f"x{j}_{i}" for j in sites) + " <= 40")
    rows = [f"row{index}: {row}" for index, row in enumerate(rows)]
    lines = ["Minimize", "cost: total", "Subject To", *rows, "Bounds", f"total <= {budget}"]
    return "\n".join([*lines, "End\n"])


def format_knapsack_with_shifts(shift_hours, item_count=250, capacity_count=15):
    """Returns a hard knapsack, and one row for the working hours."""
    generator, items = random.Random(1), range(item_count)
    weights = [[generator.randint(1, 1000) for _ in items] for _ in range(capacity_count)]
    profits = [sum(row[j] for row in weights) // 15 + generator.randint(0, 500) for j in items]

    def format_terms(coefficients):
        return " + ".join(f"{value} item_{j}" for j, value in enumerate(coefficients))

    rows = [f"{format_terms(row)} <= {sum(row) // 4}" for row in weights]
    rows.append(f"{shift_hours} shifts + 8 standby = 46")
    costs = "- 35 shifts - 0.5 standby"
    lines = ["Maximize", f"profit: {format_terms(profits)} {costs}", "Subject To"]
    lines += [f"row_{index}: {row}" for index, row in enumerate(rows)]
    lines += ["Bounds", "standby <= 0.5", "General", "shifts"]
    lines += ["Binary", *(f"item_{j}" for j in items), "End", ""]
    return "\n".join(lines)


class RandomModel:
    """A minimization model whose numbers are rounded as an export would round them."""

    def __init__(self, seed):
        self.random = random.Random(seed)
        self.number_format = self.random.choice([".2f", ".6f", ".6f", ".9g", ".9g", ".12g", ".17g"])
        self.scale = self.random.choice([1, 1, 10, 100, 1e4])
        self.cost_scale = self.random.choice([1, 100, 1e4])
        self.costs, self.rows, self.binaries = {}, [], []

    def sample(self, lower, upper):
        return self.random.uniform(lower, upper)

    def add_column(self, cost, is_binary=False):
        name = f"amount_{len(self.costs)}"
        self.costs[name] = cost * self.cost_scale
        if is_binary:
            self.binaries.append(name)
        return name

    def format_terms(self, terms):
        return "\n ".join(f"{value:+{self.number_format}} {name}" for name, value in terms.items())

    def add_row(self, prefix, terms, relation, side):
        text = f"{self.format_terms(terms)} {relation} {side:{self.number_format}}"
        self.rows.append(f" {prefix}_{len(self.rows)}: {text}")

    def format_lp(self):
        objective = ["Minimize", f" cost: {self.format_terms(self.costs)}"]
        return "\n".join([*objective, "Subject To", *self.rows, "Binary", *self.binaries, "End\n"])


def build_transport(model, capacity_share=1.0):
    """The capacities equal the demands, up to their rounding."""
    demands = [model.sample(5, 35) * model.scale for _ in range(4)]
    flows = [[model.add_column(model.sample(1, 9)) for _ in demands] for _ in range(3)]
    for names in flows:
        model.add_row("supply", dict.fromkeys(names, 1), "<=", capacity_share * sum(demands) / 3)
        is_open = model.add_column(model.sample(10, 40) * model.scale, is_binary=True)
        model.add_row("link", {names[0]: 1, is_open: -demands[0]}, "<=", 0)
    for demand, *names in zip(demands, *flows, strict=True):
        model.add_row("demand", dict.fromkeys(names, 1), "=", demand)


def build_blend(model):
    """The shares of an ingredient sum to 1, so the rows are dependent up to their rounding."""
    shares = {}
    for _ in range(5):
        weights = [model.sample(1, 9) for _ in range(4)]
        name = model.add_column(model.sample(1, 9))
        shares[name] = [weight / sum(weights) for weight in weights]
        is_bought = model.add_column(model.sample(5, 30) * model.scale, is_binary=True)
        model.add_row("link", {name: 1, is_bought: -100 * model.scale}, "<=", 0)
    volume, recipe = model.sample(10, 90) * model.scale, model.random.sample(list(shares), 3)
    model.add_row("demand", dict.fromkeys(shares, 1), "=", volume)
    for index in range(4):
        content = volume * sum(shares[name][index] for name in recipe) / 3
        model.add_row("content", {name: shares[name][index] for name in shares}, ">=", content)


def build_regression(model):
    """Minimizes the largest error of a fit that uses two of three features."""
    weights, error = [model.add_column(0) for _ in range(3)], model.add_column(1)
    switches = [model.add_column(0, is_binary=True) for _ in weights]
    for weight, switch in zip(weights, switches, strict=True):
        model.add_row("link", {weight: 1, switch: -1e4 * model.scale}, "<=", 0)
    model.add_row("features", dict.fromkeys(switches, 1), "<=", 2)
    for _ in range(30):
        terms = {weight: model.sample(-3, 3) for weight in weights}
        target = (sum(terms.values()) + model.sample(-1, 1)) * model.scale
        model.add_row("above", terms | {error: 1}, ">=", target)
        model.add_row("below", terms | {error: -1}, "<=", target)


def build_short_transport(model):
    build_transport(model, capacity_share=model.sample(0.9, 0.999))


def format_exported_model(kind, seed):
    model = RandomModel(seed)
    {
        "transport": build_transport,
        "short_transport": build_short_transport,
        "blend": build_blend,
        "regression": build_regression,
    }[kind](model)
    return model.format_lp()


def format_pulp_facility(seed, customer_count, has_load_variables, depot_count=10, open_count=7):
    generator, model = random.Random(seed), pulp.LpProblem("facility")
    create_variable = getattr(model, "add_variable", pulp.LpVariable)
    demands = [generator.randint(10_000, 100_000) for _ in range(customer_count)]
    demands[0] += (6 - sum(demands)) % open_count
    costs, shares = [], []
    for i in range(depot_count):
        is_open = create_variable(f"open_{i}", 0, 1, "Integer")
        shares.append([create_variable(f"share_{i}_{j}", 0) for j in range(customer_count)])
        costs.append(generator.randint(4_000_000, 8_000_000) * is_open)
        costs.append(pulp.lpDot([generator.randint(x, 5 * x) for x in demands], shares[i]))
        load = pulp.lpDot(demands, shares[i])
        if has_load_variables:
            load_variable = create_variable(f"load_{i}", 0)
            model += load == load_variable
            load = load_variable
        model += load <= sum(demands) / open_count * is_open
    for customer_shares in zip(*shares, strict=True):
        model += pulp.lpSum(customer_shares) == 1
    model += pulp.lpSum(costs)
    with tempfile.NamedTemporaryFile("r") as file:
        model.writeLP(file.name)
        return file.read()


def format_facility(seed, customer_count=200, depot_count=10, open_count=7):
    generator, depots = random.Random(seed), range(depot_count)
    demands = [generator.randint(10_000, 100_000) for _ in range(customer_count)]
    demands[0] += (1 - sum(demands)) % open_count
    capacity = math.floor(100 * sum(demands) / open_count) / 100
    costs, rows = [], []
    for i in depots:
        costs.append(f"{generator.randint(4_000_000, 8_000_000)} open_{i}")
        costs += [
            f"{generator.randint(demand, 5 * demand)} share_{i}_{j}"
            for j, demand in enumerate(demands)
        ]
        terms = " + ".join(f"{demand} share_{i}_{j}" for j, demand in enumerate(demands))
        rows.append(f"sum_{i}: {terms} - load_{i} = 0")
        rows.append(f"capacity_{i}: load_{i} - {capacity} open_{i} <= 0")
    for j in range(customer_count):
        rows.append(f"demand_{j}: {' + '.join(f'share_{i}_{j}' for i in depots)} = 1")
    binaries = [f"open_{i}" for i in depots]
    return "\n".join(["min", " + ".join(costs), "st", *rows, "bin", *binaries, "end\n"])


def format_lp_with_shortages(seed, column_count, digit_count):
    """Returns an LP with `digit_count` decimals around a planted point, and that point."""
    rng = random.Random(seed)
    point = [rng.choice([0, rng.uniform(0, 1)]) for _ in range(column_count)]
    costs = [f"{rng.randint(1, 9)} x{column}" for column in range(column_count)]
    lines = ["Minimize", " cost: " + "\n + ".join(costs), "Subject To"]
    for row in range(int(1.1 * column_count)):
        columns = rng.sample(range(column_count), 4)
        terms = {
            column: round(rng.uniform(0.001, 1) * rng.choice([1, 1, 100]), digit_count)
            for column in columns
        }
        side = sum(value * point[column] for column, value in terms.items())
        sense = rng.choice(["=", ">=", "<="])
        side += rng.random() < 0.02
        text = " + ".join(f"{value:.{digit_count}f} x{column}" for column, value in terms.items())
        lines.append(f" r{row}: {text} {sense} {side:.{digit_count}f}")
    text = "\n".join([*lines, "End\n"])
    return text, {f"x{column}": value for column, value in enumerate(point)}


def format_dense_cover(seed, row_count, column_count):
    """Returns a feasible covering problem with 2 decimals, whose root gap is below 5%."""
    rng = random.Random(seed)
    names = [f"x{column}" for column in range(column_count)]
    costs = [f"{rng.uniform(1, 2):.2f} {name}" for name in names]
    lines = ["Minimize", " cost: " + "\n + ".join(costs), "Subject To"]
    for row in range(row_count):
        terms = "\n + ".join(f"{rng.uniform(0.1, 9):.2f} {name}" for name in names)
        lines.append(f" demand{row}: {terms} >= {rng.randint(280, 300)}")
    return "\n".join([*lines, "Binary", *names, "End\n"])


def format_tight_lp(seed, column_count, digit_count):
    """Returns an LP whose inequalities are tight at a planted point, and that point."""
    rng = random.Random(seed)
    point = [rng.choice([0, rng.uniform(0, 1)]) for _ in range(column_count)]
    costs = [f"{rng.randint(1, 9)} x{column}" for column in range(column_count)]
    lines = ["Minimize", " cost: " + "\n + ".join(costs), "Subject To"]
    for row in range(int(1.1 * column_count)):
        columns = rng.sample(range(column_count), 4)
        terms = {
            column: round(rng.uniform(0.001, 1) * rng.choice([1, 1, 100]), digit_count)
            for column in columns
        }
        side = sum(value * point[column] for column, value in terms.items())
        sense = rng.choice(["=", ">=", "<="])
        text = " + ".join(f"{value:.{digit_count}f} x{column}" for column, value in terms.items())
        lines.append(f" r{row}: {text} {sense} {side:.{digit_count}f}")
    text = "\n".join([*lines, "End\n"])
    return text, {f"x{column}": value for column, value in enumerate(point)}


def format_rounded_equations(seed, padding_count=4200):
    """The planted point violates five equations in multiples of 1/101 by 2e-7 or 3e-7.

    With 4,000 rows and 50,000 nonzeros of padding, the first-order root starts at once.
    """
    rng = random.Random(seed)
    point = [rng.random() < 0.5 for _ in range(30)]
    costs, rows = [0] * len(point), []
    while len(rows) < 5:
        numerators = [rng.randint(1, 99) for _ in point]
        values = [round(value * 1e7 / 101) for value in numerators]
        side = round(sum(itertools.compress(numerators, point)) * 1e7 / 101)
        if 2 <= side - sum(itertools.compress(values, point)) <= 3:
            costs = [cost + value for cost, value in zip(costs, values, strict=True)]
            terms = " + ".join(f"{value / 1e7:.7f} x{j}" for j, value in enumerate(values))
            rows.append(f"{terms} = {side / 1e7:.7f}")
    for _ in range(padding_count):
        columns = enumerate(rng.sample(range(padding_count), 13))
        terms = " ".join(f"{'+-'[k % 2]} {rng.randint(1, 5)} p{j}" for k, j in columns)
        rows.append(f"{terms} <= 3")
    padding = [f"p{index}" for index in range(padding_count)]
    objective = [f"{cost / 1e4:.4f} x{index}" for index, cost in enumerate(costs)] + padding
    solution = {f"x{j}": int(value) for j, value in enumerate(point)} | dict.fromkeys(padding, 0)
    return format_lp("\n + ".join(objective), rows, [], solution), solution


def format_large_equations():
    """The planted point has errors of 1e-9."""
    generator = random.Random(1)
    values = [generator.randint(1, 9) for _ in range(30_000)]
    lines = ["min", " obj: z"]
    lines += [f" + {generator.randint(1, 9)} x{column}" for column in range(len(values))]
    lines += ["st", " link: x0 - 100000 x1 - z <= 0"]
    for row in range(len(values) // 2):
        columns = generator.sample(range(len(values)), 6)
        entries = [(column, generator.randint(1, 9)) for column in columns]
        terms = " ".join(f"+ {coefficient} x{column}" for column, coefficient in entries)
        side = sum(coefficient * values[column] for column, coefficient in entries)
        lines.append(f" r{row}: {terms} = {side}")
    point = {
        f"x{column}": value + generator.uniform(-1e-9, 1e-9) for column, value in enumerate(values)
    }
    return "\n".join([*lines, "bin", " z", "end", ""]), point


def add_assignment_block(file_name, size):
    """Adds an independent assignment problem with 2 * size^2 nonzeros and the optimum 0."""
    indices = range(size)
    names = [[f"assign_{crew}_{duty}" for duty in indices] for crew in indices]
    costs = "".join(
        f" + {0 if crew == duty else 1 + (7 * crew + 3 * duty) % 9} {names[crew][duty]}\n"
        for crew, duty in itertools.product(indices, repeat=2)
    )
    rows = "".join(f" {' + '.join(line)} = 1\n" for line in [*names, *zip(*names, strict=True)])
    text = (DATA_DIRECTORY / file_name).read_text()
    text = text.replace("Subject To\n", f"{costs}Subject To\n{rows}")
    return text.replace("End\n", "\n".join(["Binary", *itertools.chain(*names), "End\n"]))


def add_long_row(file_name):
    terms = " + ".join(f"padding{index}" for index in range(6000))
    text = (DATA_DIRECTORY / file_name).read_text()
    return text.replace("\nSubject To\n", f"\nSubject To\n{terms} <= 1\n")


def add_short_rows(file_name):
    rows = "".join(f" pad{row}: a{row} + b{row} <= 1\n" for row in range(30_000))
    return (DATA_DIRECTORY / file_name).read_text().replace("Bounds", f"{rows}Bounds")


def format_penalized_sourcing(penalty, has_total_limit):
    """States the violation columns of `--relax-rows` in the model."""
    penalties = {"r4_": 1e4, "r14_": 1e4, "r5_": 0.5, "r15_": 0.5, "r2_": penalty, "r12_": penalty}
    text = (DATA_DIRECTORY / "cutoff_becomes_objective_with_relaxed_rows/sourcing.lp").read_text()
    for row, cost in penalties.items():
        text = text.replace(f" {row}: ", f" {row}: +1 shortfall_{row} -1 excess_{row} ")
        text = text.replace("obj: ", f"obj: +{cost} shortfall_{row} +{cost} excess_{row} ")
    total = " + ".join(f"shortfall_{row} + excess_{row}" for row in penalties)
    return text.replace("Bounds", f" total: {total} <= 50000\nBounds") if has_total_limit else text


def restrict_blend_lots(width):
    lot_counts = enumerate([9, 1, 1, 7, 4, 1, 1, 4, 1], 54)
    bounds = "".join(f" {count} <= x{index} <= {count + width}\n" for index, count in lot_counts)
    text = (DATA_DIRECTORY / "rounded_blend_takes_minutes/model.lp").read_text()
    return text.replace("Bounds\n", f"Bounds\n{bounds}")


def format_positive_flow(margin, count, has_rounded_row):
    indices = range(count)
    costs = " + ".join(f"{100 + index} open{index} + 2 flow{index}" for index in indices)
    rows = [" + ".join(f"flow{index}" for index in indices) + f" >= {margin:.5f}"]
    rows += [f"flow{index} - {10 + index} open{index} <= 0" for index in indices]
    rows += [ROUNDED_ROW] * has_rounded_row
    return format_lp(costs, rows, [], [f"open{index}" for index in indices])


def format_task_chain(margin, count, has_rounded_row):
    rows = [f"time{index + 1} - time{index} >= 2" for index in range(count)]
    rows.append(f"time{count} - 1000 late <= {2 * count - margin:.5f}")
    rows += [ROUNDED_ROW] * has_rounded_row
    return format_lp(f"100 late + time{count}", rows, [], ["late"])


def format_excess_demand(count):
    total = " + ".join(f"flow{index}" for index in range(count))
    bounds = [f"flow{index} <= 10" for index in range(count)]
    return format_lp(total, [f"{total} >= {10 * count}.00001"], bounds, [])


def format_parallel_rows(order_count):
    """0.666666667 is 2/3 with 9 digits, so the two rows are parallel up to 5e-10."""
    indices = range(order_count)
    costs = " ".join(f"- {1 + index % 7} order_{index}" for index in indices)
    first_loads = " ".join(f"- 0.00{1 + index % 5} order_{index}" for index in indices)
    second_loads = " ".join(f"+ 0.00{1 + index % 3} order_{index}" for index in indices)
    rows = [
        f"3 supply - 2 output {first_loads} >= 0.01",
        f"supply - 0.666666667 output {second_loads} <= 0",
    ]
    bounds = [f"order_{index} <= 1" for index in indices]
    return format_lp(f"0 supply + 0 output {costs}", rows, bounds, [])


def format_handovers(train_count, origin):
    """Each train has three times with hourly costs. A market split delays the first solution."""
    generator = random.Random(1)
    point = [generator.randrange(2) for _ in range(26)]
    costs, rows, times = [], [], []
    for train in range(train_count):
        departure, arrival, release = (f"{kind}{train}" for kind in ("dep", "arr", "rel"))
        costs.append(f"- {40 / 3600} {departure} + {30 / 3600} {arrival} + {10 / 3600} {release}")
        rows += [f"{release} - {arrival} = 2", f"{arrival} - {departure} >= 1"]
        times += [departure, arrival, release]
    for _ in range(3):
        weights = [generator.randint(1, 99) for _ in point]
        terms = " + ".join(f"{weight} item{index}" for index, weight in enumerate(weights))
        rows.append(f"{terms} = {sum(itertools.compress(weights, point))}")
    bounds = [f"{origin} <= {time} <= {origin + 3600}" for time in times]
    binaries = [f"item{index}" for index in range(len(point))]
    sections = ["Bounds", *bounds, "General", *times, "Binary", *binaries, "End\n"]
    return "\n".join(["Minimize", *costs, "Subject To", *rows, *sections])
