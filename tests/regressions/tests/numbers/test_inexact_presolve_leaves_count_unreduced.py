"""A count keeps its exact reductions if another one would round a row.

Only the substitution of 60 pairs of complements lets the count end. With --control, there are 5 pairs.
"""

import itertools

import pytest

from support.cpu_time import solve_within_cpu_limit

LONG_TERMS = "0.3333333333333333 a + 0.14285714285714285 b + 0.7071067811865476 c"
EPOCH_TIMES = ["c = 1700000004179", "d = 1700000004187"]
EPOCH_ROW = "1.0001 d - 1.0001 c - 1.50015 a - 0.50005 b >= 0.0001"


def is_within_slot(a, b):
    return 3 * a + b < 16


def is_within_capacity(a, b):
    return a / 3 + b / 7 + (9 - a) * 0.5**0.5 <= 5.5


@pytest.mark.parametrize(
    ("rows", "bounds", "is_feasible"),
    [
        ([*EPOCH_TIMES, EPOCH_ROW], [], is_within_slot),
        ([EPOCH_ROW], EPOCH_TIMES, is_within_slot),
        (["a + c = 9", f"{LONG_TERMS} <= 5.5"], ["d = 0"], is_within_capacity),
    ],
)
def test_inexact_presolve_leaves_count_unreduced(directory, is_control, rows, bounds, is_feasible):
    pair_count = 5 if is_control else 60
    pairs = [(f"on{index}", f"off{index}") for index in range(pair_count)]
    rows = [*rows, *(f"{first} + {second} = 1" for first, second in pairs)]
    sections = [
        "Minimize",
        "a + b",
        "Subject To",
        *(f"r{index}: {row}" for index, row in enumerate(rows)),
    ]
    sections += ["Bounds", "a <= 9", "b <= 9", *bounds, "Generals", "a b c d"]
    model_path = directory / "model.lp"
    model_path.write_text("\n".join([*sections, "Binaries", *itertools.chain(*pairs), "End\n"]))
    job, _ = solve_within_cpu_limit(directory, 10, model_path, "--count", "--threads", 1)
    point_count = sum(itertools.starmap(is_feasible, itertools.product(range(10), repeat=2)))
    assert (job["status"], job["solution_count"]) == ("counted", point_count << pair_count)
