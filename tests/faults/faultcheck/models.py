"""Models that are hard for branch and bound and easy for dynamic programming.

| Family | Model | Oracle |
|---|---|---|
| `count` | Knapsack with two rows | Number of feasible points |
| `count_cutoff` | Knapsack with one row, and an objective cutoff | Number of feasible points |
| `blocks` | Small multi-row knapsacks joined by one row | Optimum |
| `mixed` | The same, with a continuous variable that buys capacity in that row | Optimum |
| `sparse` | `mixed`, with many more blocks that each choose one item: large and sparse | Optimum |
| `levels` | `blocks` as the first of two objective levels | Both optima |
| `levels_with_tolerance` | The same, and the last level may worsen the first | Both optima |
"""

import math
import random
from collections.abc import Iterable
from dataclasses import dataclass, replace
from functools import lru_cache
from itertools import groupby

BLOCK_ITEM_COUNT = 10
BLOCK_ROW_COUNT = 4
CHOICE_BLOCK_COUNT, CHOICE_ITEM_COUNT = 200, 3
COUNTER_BITS = 128
#: The capacity and the cost of one unit of the continuous variable `overtime`.
OVERTIME_CAPACITY, OVERTIME_COST = 0.7, 53
FEASIBILITY_TOLERANCE = 1e-6
LEVEL_TOLERANCES = {"levels": 0, "levels_with_tolerance": 150}


@dataclass(frozen=True)
class ModelSpec:
    """Determines a model. `order_seed` permutes the columns, which changes no answer."""

    family: str
    item_count: int
    seed: int
    order_seed: int = 0


@dataclass(frozen=True)
class Row:
    weights: dict[int, int]
    capacity: int


@dataclass(frozen=True)
class Model:
    """Maximizes the profit. The stated objective is `constant + sign * profit`."""

    profits: list[int]
    upper_bounds: list[int]
    rows: list[Row]
    sign: int
    constant: int
    minimum_profit: int | None = None
    has_overtime: bool = False
    #: The profits of a level that precedes `profits`, and by how much they may be worsened.
    first_profits: list[int] | None = None
    first_tolerance: int = 0

    @property
    def tolerance(self) -> float:
        """How far the feasibility tolerance can move the objective. Integer models are exact."""
        return 2 * FEASIBILITY_TOLERANCE * OVERTIME_COST if self.has_overtime else 0.0

    def to_objective(self, profit: float) -> float:
        return self.constant + self.sign * profit


def is_counting(family: str) -> bool:
    return family.startswith("count")


def create_model(spec: ModelSpec) -> Model:
    return _create_model(spec.family, spec.item_count, spec.seed)


@lru_cache(maxsize=1024)
def _create_model(family: str, item_count: int, seed: int) -> Model:
    # Items are drawn one by one, so that a larger model extends the smaller one with the same seed.
    generator = random.Random(f"{family}-{seed}")
    sign, constant = generator.choice([1, -1]), generator.choice([0, 17, -1000])
    if not is_counting(family):
        profits, rows = _draw_blocks(generator, item_count)
        if family in LEVEL_TOLERANCES:
            last_profits = [random.Random(profit).randint(-300, 1000) for profit in profits]
            model = Model(last_profits, [1] * item_count, rows, sign, constant)
            return replace(model, first_profits=profits, first_tolerance=LEVEL_TOLERANCES[family])
        if family == "sparse":
            _add_choice_blocks(random.Random(seed), profits, rows)
        has_overtime = family != "blocks"
        return Model(profits, [1] * len(profits), rows, sign, constant, has_overtime=has_overtime)
    items = [(generator.randint(1, 60), generator.randint(1, 60)) for _ in range(item_count)]
    upper_bounds = [3 if index % 8 == 3 else 1 for index in range(item_count)]
    first, second = [item[0] for item in items], [item[1] for item in items]
    first_half, second_half = (
        sum(weight * upper for weight, upper in zip(weights, upper_bounds, strict=True)) // 2
        for weights in (first, second)
    )
    rows = [Row(dict(enumerate(first)), first_half)]
    if family == "count_cutoff":
        return Model(second, upper_bounds, rows, sign, constant, second_half)
    rows.append(Row(dict(enumerate(second)), second_half))
    return Model([a + b for a, b in items], upper_bounds, rows, sign, constant)


def _draw_blocks(generator: random.Random, item_count: int) -> tuple[list[int], list[Row]]:
    """Returns the profits and the rows. The first row joins the blocks."""
    profits, linking_weights, item_weights = [], {}, []
    for index in range(item_count):
        weights = [generator.randint(1, 1000) for _ in range(BLOCK_ROW_COUNT)]
        item_weights.append(weights)
        linking_weights[index] = generator.randint(1, 9)
        profits.append(sum(weights) // BLOCK_ROW_COUNT + generator.randint(0, 200))
    rows = [Row(linking_weights, sum(linking_weights.values()) * 2 // 5)]
    for start in range(0, item_count, BLOCK_ITEM_COUNT):
        block = range(start, min(start + BLOCK_ITEM_COUNT, item_count))
        for row_index in range(BLOCK_ROW_COUNT):
            row_weights = {index: item_weights[index][row_index] for index in block}
            rows.append(Row(row_weights, sum(row_weights.values()) // 2))
    return profits, rows


def _add_choice_blocks(generator: random.Random, profits: list[int], rows: list[Row]) -> None:
    linking_weights = dict(rows[0].weights)
    for _ in range(CHOICE_BLOCK_COUNT):
        block = range(len(profits), len(profits) + CHOICE_ITEM_COUNT)
        for index, weight in zip(block, generator.sample(range(1, 10), len(block)), strict=True):
            linking_weights[index] = weight
            profits.append(generator.randint(0, 30) + 10 * weight)
        rows.append(Row(dict.fromkeys(block, 1), 1))
    rows[0] = Row(linking_weights, rows[0].capacity + 4 * CHOICE_BLOCK_COUNT)


def format_mps(spec: ModelSpec) -> str:
    model = create_model(spec)
    order = list(range(len(model.profits)))
    random.Random(spec.order_seed).shuffle(order)
    sense = "MAX" if model.sign > 0 else "MIN"
    lines = [f"NAME {spec.family}", "OBJSENSE", f"    {sense}", "ROWS", " N profit"]
    if model.first_profits:
        lines[-1:] = [f" N first 2 1 {model.first_tolerance} 0", " N profit 1 1 0 0"]
    lines += [f" L row_{row_index}" for row_index in range(len(model.rows))]
    lines += ["COLUMNS", " MARKER 'MARKER' 'INTORG'"]
    for index in order:
        lines.append(f" item_{index} profit {model.sign * model.profits[index]}")
        if model.first_profits:
            lines.append(f" item_{index} first {model.sign * model.first_profits[index]}")
        for row_index, row in enumerate(model.rows):
            if index in row.weights:
                lines.append(f" item_{index} row_{row_index} {row.weights[index]}")
    lines.append(" MARKER 'MARKER' 'INTEND'")
    if model.has_overtime:
        lines.append(f" overtime profit {-model.sign * OVERTIME_COST} row_0 {-OVERTIME_CAPACITY}")
    lines += ["RHS", f" rhs profit {-model.constant}"]
    lines += [f" rhs row_{index} {row.capacity}" for index, row in enumerate(model.rows)]
    lines += ["BOUNDS", *(f" UP bound item_{index} {model.upper_bounds[index]}" for index in order)]
    return "\n".join([*lines, "ENDATA", ""])


def evaluate_solution(model: Model, text: str) -> float:
    """Returns the objective of a solution file. Raises ValueError if it is not feasible."""
    stated_objective, overtime, values = math.inf, 0.0, {}
    indices = {f"item_{index}": index for index in range(len(model.profits))}
    for line in text.splitlines():
        if not line.strip() or line.startswith("#"):
            continue
        name, value = line.split()
        if name == "=obj=":
            stated_objective = float(value)
        elif name == "overtime" and model.has_overtime and float(value) >= -FEASIBILITY_TOLERANCE:
            overtime = float(value)
        elif name not in indices or float(value) not in range(
            model.upper_bounds[indices[name]] + 1
        ):
            raise ValueError(f"{name} = {value} is outside the model's domain")
        else:
            values[indices[name]] = int(float(value))
    for row_index, row in enumerate(model.rows):
        activity = sum(weight * values.get(index, 0) for index, weight in row.weights.items())
        capacity: float = row.capacity
        if model.has_overtime and row_index == 0:
            capacity += OVERTIME_CAPACITY * overtime + FEASIBILITY_TOLERANCE
        if activity > capacity:
            raise ValueError(f"row_{row_index} has activity {activity} > {capacity}")
    profit = sum(model.profits[index] * value for index, value in values.items())
    objective = model.to_objective(profit - OVERTIME_COST * overtime)
    if not abs(stated_objective - objective) <= model.tolerance:
        raise ValueError(f"=obj= is {stated_objective}, but the values give {objective}")
    return objective


def count_points(model: Model) -> int:
    """Counts the feasible points of a `count` or `count_cutoff` model.

    `table[a]` packs one counter per activity of the second row into one integer, so that a shift
    advances all of them. A profit cutoff is a capacity on the profit that is left out.
    """
    first_row = model.rows[0]
    if model.minimum_profit is None:
        second_capacity = model.rows[1].capacity
    else:
        total_profit = sum(p * u for p, u in zip(model.profits, model.upper_bounds, strict=True))
        second_capacity = total_profit - model.minimum_profit
    mask = (1 << (COUNTER_BITS * (second_capacity + 1))) - 1
    table = [1] + [0] * first_row.capacity
    for index, upper_bound in enumerate(model.upper_bounds):
        next_table = [0] * len(table)
        for value in range(upper_bound + 1):
            first_step = value * first_row.weights[index]
            if model.minimum_profit is None:
                second_step = value * model.rows[1].weights[index]
            else:
                second_step = (upper_bound - value) * model.profits[index]
            for activity in range(first_step, len(table)):
                next_table[activity] += table[activity - first_step] << (COUNTER_BITS * second_step)
        table = [counters & mask for counters in next_table]
    # The remainder modulo (base - 1) is the sum of the digits.
    return sum(table) % ((1 << COUNTER_BITS) - 1)


def maximize_profit(model: Model) -> float:
    """Enumerates each block, then combines the blocks by their activity in the linking row."""
    linking_row = model.rows[0]
    best_profits = {0: 0}
    for block, block_rows in groupby(model.rows[1:], key=lambda row: list(row.weights)):
        rows = [linking_row, *block_rows]
        subsets = [(0, [0] * len(rows))]
        for index in block:
            for profit, activities in list(subsets):
                extended = [a + row.weights[index] for a, row in zip(activities, rows, strict=True)]
                if all(extended[i] <= rows[i].capacity for i in range(1, len(rows))):
                    subsets.append((profit + model.profits[index], extended))
        # The sort leaves the highest profit of each linking activity in the dictionary.
        block_profits = {activities[0]: profit for profit, activities in sorted(subsets)}
        combined: dict[int, int] = {}
        for activity, profit in best_profits.items():
            for block_activity, block_profit in block_profits.items():
                total = activity + block_activity
                if total <= linking_row.capacity or model.has_overtime:
                    combined[total] = max(combined.get(total, 0), profit + block_profit)
        best_profits = combined
    return max(
        profit - OVERTIME_COST * max(0, activity - linking_row.capacity) / OVERTIME_CAPACITY
        for activity, profit in best_profits.items()
    )


def maximize_levels(model: Model) -> tuple[int, int]:
    """Returns the highest first profit, and the highest last profit within its tolerance.

    For each activity of the linking row, only the first profits within the tolerance of the highest
    one can be part of such a solution.
    """
    assert model.first_profits
    linking_row, states = model.rows[0], {(0, 0): 0}

    def prune_states(candidates: Iterable[tuple[int, int, int]]) -> dict[tuple[int, int], int]:
        """Maps an activity and a first profit to the highest last profit."""
        # The sort leaves the highest profits in the dictionaries.
        profits = {(activity, first): last for activity, first, last in sorted(candidates)}
        best_profits = dict(profits.keys())
        return {
            (activity, first): last
            for (activity, first), last in profits.items()
            if activity <= linking_row.capacity
            and first >= best_profits[activity] - model.first_tolerance
        }

    for block, block_rows in groupby(model.rows[1:], key=lambda row: list(row.weights)):
        rows, weights = list(block_rows), (linking_row.weights, model.first_profits, model.profits)
        points = []
        for mask in range(1 << len(block)):
            subset = [index for bit, index in enumerate(block) if mask >> bit & 1]
            if all(sum(row.weights[index] for index in subset) <= row.capacity for row in rows):
                activity, first, last = (sum(terms[i] for i in subset) for terms in weights)
                points.append((activity, first, last))
        states = prune_states(
            (activity + block_activity, first + block_first, last + block_last)
            for (block_activity, block_first), block_last in prune_states(points).items()
            for (activity, first), last in states.items()
        )
    best_profit = max(first for _, first in states)
    limit = best_profit - model.first_tolerance
    return best_profit, max(last for (_, first), last in states.items() if first >= limit)


def get_answer(spec: ModelSpec) -> float:
    """Returns the point count, as an exact integer, or the highest profit."""
    return _get_answer(spec.family, spec.item_count, spec.seed)


@lru_cache(maxsize=1024)
def _get_answer(family: str, item_count: int, seed: int) -> float:
    model = _create_model(family, item_count, seed)
    if model.first_profits:
        return maximize_levels(model)[1]
    return count_points(model) if is_counting(family) else maximize_profit(model)
