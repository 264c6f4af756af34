"""A job whose tree is searched must end as `optimal`, also with times in epoch seconds.

Four trains on one track stand beside an independent knapsack. The reference solve counts the times
from 0. With --control, the second solve does too.
"""

import random
from itertools import combinations

from support.base import require
from support.cpu_time import solve_within_cpu_limit

EPOCH_SECONDS, WEEK_SECONDS = 1_700_000_000, 604_800
CONNECTING_ROW = "item0 + item1 + order0_1 <= 2"
# The release time, the due time, the duration and the cost of a second of delay.
TRAINS = [
    (1.516667, 6.133333, 7.3, 1),
    (7.966667, 8.716667, 4.816667, 42),
    (9.766667, 9.866667, 5.516667, 5000),
    (3.316667, 6.5, 6, 42),
]
BIG_M = 100_000
ITEM_COUNT, CAPACITY_COUNT = 140, 10
# It cancels the knapsack's profit, so that the optimality tolerance is 1e-6.
OBJECTIVE_CONSTANT = 59_700
MAX_CPU_RATIO = 2.5


def format_model(origin, extra_rows):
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
    rows, bounds, binaries = [*extra_rows], [], [f"item{index}" for index in range(ITEM_COUNT)]
    for row in weights:
        terms = " ".join(f"+ {weight} item{index}" for index, weight in enumerate(row))
        rows.append(f"{terms} <= {sum(row) // 2}")
    for index, (release, due, _, _) in enumerate(TRAINS):
        rows.append(f"time{index} - delay{index} <= {origin + due:.6f}")
        bounds.append(f"{origin + release:.6f} <= time{index} <= {origin + 100}")
    for first, second in combinations(range(len(TRAINS)), 2):
        binaries.append(order := f"order{first}_{second}")
        rows.append(f"time{second} - time{first} + {BIG_M} {order} >= {TRAINS[first][2]}")
        side = TRAINS[second][2] - BIG_M
        rows.append(f"time{first} - time{second} - {BIG_M} {order} >= {side:.6f}")
    sections = ["Minimize", *costs, f"+ {OBJECTIVE_CONSTANT}", "Subject To"]
    sections += [f"row{index}: {row}" for index, row in enumerate(rows)]
    return "\n".join([*sections, "Bounds", *bounds, "Binaries", *binaries, "End\n"])


def solve_model(directory, origin, cpu_seconds, extra_rows):
    model_path = directory / "model.lp"
    model_path.write_text(format_model(origin, extra_rows))
    return solve_within_cpu_limit(directory, cpu_seconds, model_path, "--threads", 1)


def check_epoch_solve(directory, is_control, list_extra_rows, origin=EPOCH_SECONDS):
    reference, reference_seconds = solve_model(directory, 0, 300, list_extra_rows(0))
    require(reference["status"] == "optimal", f"the reference solve is unfinished: {reference}")
    origin = 0 if is_control else origin
    cpu_seconds = MAX_CPU_RATIO * reference_seconds + 2
    job, _ = solve_model(directory, origin, cpu_seconds, list_extra_rows(origin))
    assert job["status"] == "optimal", [job[key] for key in ("status", "objective", "bound")]


def test_epoch_leaf_repeats_search_without_presolve(directory, is_control):
    check_epoch_solve(directory, is_control, lambda _: [])


def test_connected_epoch_leaf_repeats_search(directory, is_control):
    check_epoch_solve(directory, is_control, lambda _: [CONNECTING_ROW])


def test_cost_magnifies_rounded_bound_within_a_week(directory, is_control):
    def list_extra_rows(origin):
        return [CONNECTING_ROW, f"3 time2 >= {3 * origin + 31}"]

    check_epoch_solve(directory, is_control, list_extra_rows, WEEK_SECONDS)
