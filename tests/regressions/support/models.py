"""Model files with a known solution."""

import itertools
import random
from pathlib import Path

LINK_COUNT, LINKED_COLUMN_COUNT, BLOCK_COUNT, BLOCK_ROW_COUNT, BLOCK_COLUMN_COUNT = 7, 56, 16, 6, 14


def format_terms(coefficients, names):
    return " + ".join(
        f"{coefficient} {name}" for coefficient, name in zip(coefficients, names, strict=False)
    )


def sum_products(coefficients, values):
    return sum(
        coefficient * value for coefficient, value in zip(coefficients, values, strict=False)
    )


def write_rounded_model(directory, seed, is_exact):
    """Write model.lp, model.dec and planted.sol. The linking coefficients are multiples of 1/101 with 7 decimals.

    The planted point is too hard to find. It violates each linking row by 2e-7 or 3e-7, unless `is_exact`."""
    rng = random.Random(seed)
    point = {f"x{index}": rng.randint(0, 1) for index in range(LINKED_COLUMN_COUNT)}
    costs, rows, blocks = [0] * LINKED_COLUMN_COUNT, [], []
    while len(rows) < LINK_COUNT:
        numerators = [rng.randint(1, 99) for _ in point]
        coefficients = [round(value * 1e7 / 101) for value in numerators]
        side, activity = (
            round(sum_products(numerators, point.values()) * 1e7 / 101),
            sum_products(coefficients, point.values()),
        )
        if 2 <= side - activity <= 3:
            costs = [cost + value for cost, value in zip(costs, coefficients, strict=False)]
            rows.append(
                f"link{len(rows)}: {format_terms((f'{value / 1e7:.7f}' for value in coefficients), point)} = {(activity if is_exact else side) / 1e7:.7f}"
            )
    # The constant cancels most of these costs, so that the bounds of the blocks are a significant part of the objective.
    objective = [
        format_terms((f"{cost / 100:.2f}" for cost in costs), point)
        + f" - {sum_products(costs, point.values()) // 100}"
    ]
    for block in range(BLOCK_COUNT):
        names, costs = (
            [f"y{block}_{index}" for index in range(BLOCK_COLUMN_COUNT)],
            [rng.randint(40, 80) for _ in range(BLOCK_COLUMN_COUNT)],
        )
        matrix = [[rng.randint(1, 99) for _ in names] for _ in range(BLOCK_ROW_COUNT)]
        candidates = sorted(
            itertools.product([0, 1], repeat=len(names)),
            key=lambda values: sum_products(costs, values),
        )
        point.update(
            zip(
                names,
                next(
                    values
                    for values in candidates
                    if all(sum_products(row, values) >= sum(row) // 2 for row in matrix)
                ),
                strict=False,
            )
        )
        objective.append(format_terms(costs, names))
        rows += [
            f"demand{block}_{index}: {format_terms(row, names)} >= {sum(row) // 2}"
            for index, row in enumerate(matrix)
        ]
        blocks += [
            f"BLOCK {block + 1}",
            *(f"demand{block}_{index}" for index in range(BLOCK_ROW_COUNT)),
        ]
    (directory / "model.lp").write_text(
        "\n".join(
            [
                "Minimize",
                "cost: " + "\n + ".join(objective),
                "Subject To",
                *rows,
                "Binaries",
                *point,
                "End\n",
            ]
        )
    )
    (directory / "model.dec").write_text(
        "\n".join(
            [
                "NBLOCKS",
                str(BLOCK_COUNT),
                *blocks,
                "MASTERCONSS",
                *(f"link{index}" for index in range(LINK_COUNT)),
                "",
            ]
        )
    )
    (directory / "planted.sol").write_text(
        "".join(f"{name} {value}\n" for name, value in point.items())
    )


def write_lp(path, objective_terms, rows, binaries, sections=()):
    lines = [
        "Minimize",
        " cost:",
        *(f" + {term}" for term in objective_terms),
        "Subject To",
        *(f" {row}" for row in rows),
        *sections,
        "Binaries",
        *(f" {name}" for name in binaries),
        "End",
    ]
    Path(path).write_text("\n".join(lines) + "\n")


def build_triangle_rows(node_count, edge_count, triangle_count):
    """Return rows, node columns and slack columns. The ends of an edge should be equal, except on one edge of each
    of `triangle_count` disjoint triangles. The sum of the slacks is 0 in the LP, and at least `triangle_count` otherwise."""
    rng, must_differ, nodes = random.Random(1), {}, list(range(node_count))
    rng.shuffle(nodes)
    for index in range(triangle_count):
        first, second, third = sorted(nodes[3 * index : 3 * index + 3])
        must_differ.update({(first, second): False, (second, third): False, (first, third): True})
    while len(must_differ) < edge_count:
        must_differ.setdefault(tuple(sorted(rng.sample(range(node_count), 2))), False)
    rows = []
    for index, ((tail, head), is_different) in enumerate(must_differ.items()):
        terms, side = f"x{tail} {'+' if is_different else '-'} x{head}", int(is_different)
        rows += [
            f"lower{index}: {terms} + s{index} >= {side}",
            f"upper{index}: {terms} - s{index} <= {side}",
        ]
    columns = [f"x{node}" for node in sorted({node for edge in must_differ for node in edge})]
    return (
        rows,
        columns,
        {f"s{index}": int(value) for index, value in enumerate(must_differ.values())},
    )


def create_market_split(row_count, column_count, seed):
    """Returns a hard LP-format model that minimizes the slack, and a solution file with objective 0."""
    rng = random.Random(seed)
    point = [rng.randint(0, 1) for _ in range(column_count)]
    names = [f"duty_{column}_a" for column in range(column_count)]
    lines = [
        "Minimize",
        " cost: " + " + ".join(f"over_{row}_a + under_{row}_a" for row in range(row_count)),
        "Subject To",
    ]
    for row in range(row_count):
        weights = [rng.randint(1, 99) for _ in names]
        terms = " + ".join(f"{weight} {name}" for weight, name in zip(weights, names, strict=False))
        side = sum(weight * value for weight, value in zip(weights, point, strict=False))
        lines.append(f" split_{row}: {terms} + under_{row}_a - over_{row}_a = {side}")
    lines += ["Binaries", " " + " ".join(names), "End", ""]
    return "\n".join(lines), "=obj= 0\n" + "".join(
        f"{name} {value}\n" for name, value in zip(names, point, strict=False)
    )


def write_grouped_knapsack(path, group_count, item_count):
    """Writes a knapsack in the `jooken` format. The weights of each group are about half those of the previous one."""
    generator, capacity, lines = random.Random(1), 10**10, [str(item_count)]
    for item in range(item_count):
        group = item % group_count
        base = int((0.5 ** (group + 1) + 0.0001) * capacity) if group < group_count - 1 else 0
        lines.append(
            f"{item} {base + generator.randint(1, 300)} {base + generator.randint(1, 300)}"
        )
    Path(path).write_text("\n".join([*lines, str(capacity), ""]))
    return path


def format_knapsack(profits, weight_rows, capacities):
    """Returns a binary maximization model in the LP format."""

    def format_sum(values):
        return "\n ".join(f"+ {value} item_{index}" for index, value in enumerate(values))

    rows = "".join(
        f" row_{index}: {format_sum(weights)} <= {capacity}\n"
        for index, (weights, capacity) in enumerate(zip(weight_rows, capacities, strict=False))
    )
    names = "\n ".join(f"item_{index}" for index in range(len(profits)))
    return f"Maximize\n obj: {format_sum(profits)}\nSubject To\n{rows}Binary\n {names}\nEnd\n"


SMALL_MODEL = format_knapsack([5, 4, 3], [[2, 3, 1]], [5])


def write_covering_model_and_start(directory, is_rounded_up, row_count=30_000):
    """Writes a covering model with continuous columns, and a start with the value 1/6 in each."""
    column_count, depot_count = 2 * row_count, 100
    generator = random.Random(1)
    flows = [f"flow_{index}" for index in range(column_count)]
    depots = [f"depot_{index}" for index in range(depot_count)]
    lines = ["Minimize", " cost:", *(f" + {generator.randint(10, 99)} {name}" for name in flows)]
    lines += [*(f" + 500 {name}" for name in depots), "Subject To"]
    for index in range(row_count):
        lines.append(f" cover_{index}: {' + '.join(generator.sample(flows, 6))} >= 1")
    for index, name in enumerate(depots):
        lines.append(f" open_{index}: {' + '.join(flows[index::depot_count])} - 300 {name} <= 0")
    lines += ["Binary", *(f" {name}" for name in depots), "End", ""]
    model_path, start_path = directory / "model.lp", directory / "start.sol"
    model_path.write_text("\n".join(lines))
    value = "0.16666667" if is_rounded_up else "0.16666666"
    values = [*(f"{name} {value}\n" for name in flows), *(f"{name} 1\n" for name in depots)]
    start_path.write_text("".join(values))
    return model_path, start_path
