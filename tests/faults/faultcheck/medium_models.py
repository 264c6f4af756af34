"""Models with a known optimum whose jobs pool cuts, restart their tree and decompose.

A model is a sequence of regions, each a small knapsack with several rows. Adjacent regions of a
chain share one item, and one row links all items. The optimum comes from a dynamic program.
"""

import random
from dataclasses import dataclass, replace
from pathlib import Path

from .large_models import LargeModel, save_model
from .mps import Column, Constraint, LinearModel

#: The region count, the regions per chain, the items per region, and whether the job names the
#: regions as blocks. The solver detects chains of 7 as blocks, but not single regions.
MODEL_SHAPES = (
    (20, 1, 13, False),
    (80, 1, 13, True),
    (49, 7, 11, False),
    (35, 1, 13, False),
    (40, 2, 12, True),
    (14, 14, 13, False),
)
REGION_ROW_COUNT = 5
LINKING_ROW = "link"
#: The weights of a region are decimals with this denominator.
WEIGHT_DENOMINATOR = 100


@dataclass(frozen=True)
class Region:
    """The first of `items` may be the last of the previous region."""

    items: list[str]
    rows: list[str]


#: The profit and the chosen items of a partial solution.
Selection = tuple[float, tuple[str, ...]]


def create_medium_model(directory: Path, seed: int, shape_index: int) -> LargeModel:
    """Writes a model and an optimal solution to `directory`."""
    region_count, chain_length, item_count, has_named_blocks = MODEL_SHAPES[shape_index]
    generator = random.Random(f"medium-{seed}-{shape_index}")
    model, regions = draw_regional_model(generator, region_count, chain_length, item_count)
    path = directory / f"regions-{shape_index}.mps"
    saved_model = save_model(model, solve_regions(model, regions), path, is_optimal=True)
    return replace(saved_model, decomposition=format_blocks(regions) if has_named_blocks else None)


def format_blocks(regions: list[Region]) -> str:
    lines = ["NBLOCKS", str(len(regions))]
    for number, region in enumerate(regions, start=1):
        lines += [f"BLOCK {number}", *region.rows]
    return "\n".join([*lines, ""])


def draw_regional_model(
    generator: random.Random, region_count: int, chain_length: int, item_count: int
) -> tuple[LinearModel, list[Region]]:
    """Each capacity is the decimal activity of one subset, which rounding must not exclude."""
    model = LinearModel(sign=generator.choice([1, -1]), constant=generator.choice([0, 17, -1000]))
    regions: list[Region] = []
    for region_index in range(region_count):
        items = regions[-1].items[-1:] if region_index % chain_length else []
        while len(items) < item_count:
            items.append(f"item_{len(model.columns)}")
            column = Column(is_integer=True, cost=model.sign * generator.randint(0, 200), upper=1)
            column.coefficients[LINKING_ROW] = generator.randint(1, 3)
            model.columns[items[-1]] = column
        tight_items = generator.sample(items, item_count // 2)
        rows = [f"row_{len(model.rows) + index}" for index in range(REGION_ROW_COUNT)]
        for row in rows:
            weights = {item: generator.randint(1, 1000) for item in items}
            capacity = sum(weights[item] for item in tight_items)
            model.rows[row] = Constraint("L", capacity / WEIGHT_DENOMINATOR)
            for item, weight in weights.items():
                model.columns[item].coefficients[row] = weight / WEIGHT_DENOMINATOR
                model.columns[item].cost += model.sign * (weight // REGION_ROW_COUNT)
        regions.append(Region(items, rows))
    model.rows[LINKING_ROW] = Constraint("L", int(len(model.columns) * generator.uniform(0.6, 0.9)))
    return model, regions


def enumerate_region(model: LinearModel, region: Region) -> list[tuple[str, ...]]:
    """Returns the subsets of the region's items that satisfy its rows, in integer arithmetic."""
    capacities = [model.rows[row].right_hand_side * WEIGHT_DENOMINATOR for row in region.rows]
    subsets: list[tuple[tuple[str, ...], list[int]]] = [((), [round(c) for c in capacities])]
    for item in region.items:
        coefficients = model.columns[item].coefficients
        weights = [round(coefficients[row] * WEIGHT_DENOMINATOR) for row in region.rows]
        for subset, slacks in list(subsets):
            next_slacks = [slack - weight for slack, weight in zip(slacks, weights, strict=True)]
            if min(next_slacks) >= 0:
                subsets.append(((*subset, item), next_slacks))
    return [subset for subset, _ in subsets]


def solve_regions(model: LinearModel, regions: list[Region]) -> dict[str, float]:
    """Decides the regions in order. A state is the last item's value and the link's activity."""
    states: dict[tuple[bool, float], Selection] = {(False, 0): (0, ())}
    previous_item, capacity = "", model.rows[LINKING_ROW].right_hand_side
    for region in regions:
        options: dict[tuple[bool, bool, float], Selection] = {}
        for subset in enumerate_region(model, region):
            columns = [model.columns[item] for item in subset if item != previous_item]
            weight = sum(column.coefficients[LINKING_ROW] for column in columns)
            key = previous_item in subset, region.items[-1] in subset, weight
            option = model.sign * sum(column.cost for column in columns), subset
            options[key] = max(option, options.get(key, option))
        next_states: dict[tuple[bool, float], Selection] = {}
        is_shared = previous_item == region.items[0]
        for (has_previous, activity), (profit, items) in states.items():
            for (has_first, has_last, weight), (gain, subset) in options.items():
                state = has_last, activity + weight
                if state[1] > capacity or (is_shared and has_first != has_previous):
                    continue
                if state not in next_states or profit + gain > next_states[state][0]:
                    next_states[state] = profit + gain, items + subset
        states, previous_item = next_states, region.items[-1]
    return dict.fromkeys(max(states.values())[1], 1.0)
