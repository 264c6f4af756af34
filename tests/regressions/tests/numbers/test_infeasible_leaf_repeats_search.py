"""A job whose tree is searched must end as `optimal`, also if one of its leaves holds only after presolve.

One row with thirds limits two integer times in epoch milliseconds, beside an independent knapsack. Its side just
excludes the best times. The reference solve has a lower side, which admits the same points. With --control, the
second solve does too.
"""

import random

from support.base import require
from support.cpu_time import solve_within_cpu_limit

TIGHT_SIDE, REFERENCE_SIDE = 1133333333550.9998, 1133333333550.9
TIME_BOUNDS = [
    "1700000000616 <= first <= 1700000000622",
    "1700000000036 <= second <= 1700000000042",
]
ITEM_COUNT, CAPACITY_COUNT = 140, 10
MAX_CPU_RATIO = 2


def format_model(side):
    generator = random.Random(1)
    weights = [
        [generator.randint(1, 1000) for _ in range(ITEM_COUNT)] for _ in range(CAPACITY_COUNT)
    ]
    profits = [
        sum(column) // CAPACITY_COUNT + generator.randint(0, 500)
        for column in zip(*weights, strict=True)
    ]
    costs = [f"- {profit} item{index}" for index, profit in enumerate(profits)]
    rows = [f"{1 / 3} first + {1 / 3} second <= {side}"]
    for row in weights:
        terms = " ".join(f"+ {weight} item{index}" for index, weight in enumerate(row))
        rows.append(f"{terms} <= {sum(row) // 2}")
    sections = ["Minimize", "2 second - first", *costs, "Subject To"]
    sections += [f"row{index}: {row}" for index, row in enumerate(rows)]
    sections += ["Bounds", *TIME_BOUNDS, "General", "first second", "Binaries"]
    return "\n".join([*sections, *(f"item{index}" for index in range(ITEM_COUNT)), "End\n"])


def solve_model(directory, side, cpu_seconds):
    model_path = directory / "model.lp"
    model_path.write_text(format_model(side))
    return solve_within_cpu_limit(directory, cpu_seconds, model_path, "--threads", 1)


def test_infeasible_leaf_repeats_search(directory, is_control):
    reference, reference_seconds = solve_model(directory, REFERENCE_SIDE, 300)
    require(reference["status"] == "optimal", f"the reference solve is unfinished: {reference}")
    side = REFERENCE_SIDE if is_control else TIGHT_SIDE
    job, _ = solve_model(directory, side, MAX_CPU_RATIO * reference_seconds + 2)
    assert job["status"] == "optimal", [job[key] for key in ("status", "objective", "bound")]


def test_presolve_refutes_row_that_only_rounding_admits(directory):
    row = f"mean: {1 / 7} first + {1 / 7} second <= 485714285946.4285"
    bounds = ["1700000000637 <= first <= 1700000000643", "1700000000988 <= second <= 1700000000994"]
    sections = ["Minimize", "first - second", "Subject To", row, "Bounds", *bounds]
    model_path = directory / "model.lp"
    model_path.write_text("\n".join([*sections, "General", "first second", "End\n"]))
    job, _ = solve_within_cpu_limit(directory, 10, model_path, "--threads", 1)
    assert job["status"] == "infeasible" and "presolve" in (job["detail"] or ""), job
