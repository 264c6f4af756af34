"""A job whose tree is searched must end as `optimal`, also with a big-M of 1e6 beside times in hours.

Three trains share one track, with times from 0 to 100, and one row connects their order to a knapsack. The reference
solve has a big-M of 1,000. With --control, the second solve does too.
"""

import random
from itertools import combinations

from support.base import require
from support.cpu_time import solve_within_cpu_limit

# The release time, the due time and the duration in minutes, and the cost of an hour of delay.
TRAINS = [(302, 382, 416, 7.5), (149, 432, 463, 5000), (102, 128, 341, 5000)]
LARGE_BIG_M, REFERENCE_BIG_M = 1_000_000, 1000
ITEM_COUNT, CAPACITY_COUNT = 140, 10
# It cancels the knapsack's profit, so that the optimality tolerance is 1e-6.
OBJECTIVE_CONSTANT = 59_700
MAX_CPU_RATIO = 2


def format_model(big_m):
    generator = random.Random(1)
    weights = [
        [generator.randint(1, 1000) for _ in range(ITEM_COUNT)] for _ in range(CAPACITY_COUNT)
    ]
    profits = [
        sum(column) // CAPACITY_COUNT + generator.randint(0, 500)
        for column in zip(*weights, strict=True)
    ]
    costs = [f"+ {train[3]} delay{index}" for index, train in enumerate(TRAINS)]
    costs += [f"- {profit} item{index}" for index, profit in enumerate(profits)]
    rows, bounds = ["item0 + item1 + order0_1 <= 2"], []
    binaries = [f"item{index}" for index in range(ITEM_COUNT)]
    for row in weights:
        terms = " ".join(f"+ {weight} item{index}" for index, weight in enumerate(row))
        rows.append(f"{terms} <= {sum(row) // 2}")
    for index, (release, due, _, _) in enumerate(TRAINS):
        rows.append(f"time{index} - delay{index} <= {due / 60}")
        bounds.append(f"{release / 60} <= time{index} <= 100")
    for first, second in combinations(range(len(TRAINS)), 2):
        binaries.append(order := f"order{first}_{second}")
        rows.append(f"time{second} - time{first} + {big_m} {order} >= {TRAINS[first][2] / 60}")
        side = TRAINS[second][2] / 60 - big_m
        rows.append(f"time{first} - time{second} - {big_m} {order} >= {side}")
    sections = ["Minimize", *costs, f"+ {OBJECTIVE_CONSTANT}", "Subject To"]
    sections += [f"row{index}: {row}" for index, row in enumerate(rows)]
    return "\n".join([*sections, "Bounds", *bounds, "Binaries", *binaries, "End\n"])


def solve_model(directory, big_m, cpu_seconds):
    model_path = directory / "model.lp"
    model_path.write_text(format_model(big_m))
    return solve_within_cpu_limit(directory, cpu_seconds, model_path, "--threads", 1)


def test_big_m_leaf_repeats_search(directory, is_control):
    reference, reference_seconds = solve_model(directory, REFERENCE_BIG_M, 300)
    require(reference["status"] == "optimal", f"the reference solve is unfinished: {reference}")
    big_m = REFERENCE_BIG_M if is_control else LARGE_BIG_M
    job, _ = solve_model(directory, big_m, MAX_CPU_RATIO * reference_seconds + 2)
    assert job["status"] == "optimal", [job[key] for key in ("status", "objective", "bound")]
