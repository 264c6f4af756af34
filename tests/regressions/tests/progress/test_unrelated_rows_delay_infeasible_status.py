"""The search for a conflict runs until its deadline if a small infeasible system has large unrelated rows.

--control omits those rows.
"""

import random

import pytest

from support.cpu_time import solve_within_cpu_limit

#: The rows, the bounds and the integer columns. One relaxation is feasible, and one nearly so.
SYSTEMS = {
    "large_integers": (
        [
            "0.07 x1 - 0.1 x2 >= 170000000000.07",
            "0.1 x2 + 0.09 x3 + 0.15 x1 - 0.01 x0 <= 50000000000.38",
            "0.17 x0 + 0.03 x1 - 0.03 x2 + 0.09 x3 >= 60000000000.81",
        ],
        ["x0 <= 3", "1e12 <= x1 <= 1000000000003", "-1e12 <= x2 <= -999999999997", "x3 <= 3"],
        ["x0", "x1", "x2", "x3"],
    ),
    "nearly_parallel_rows": (
        [
            "4 x2 + 8 x3 + 3 x0 - 7 x1 >= 25",
            "x2 + 2 x3 + 0.75 x0 - 1.75 x1 <= 6.5",
            "-4 x2 + 4 x1 - 3 x3 >= -10",
            "-1.33333333333333 x2 + 1.33333333333333 x1 - x3 <= -3.33666666666667",
            "-6 x2 + 8 x1 >= 24",
            "-0.857142857142857 x2 + 1.14285714285714 x1 <= 4.85714285714286",
        ],
        ["x0 <= 3", "x1 free", "x2 free", "x3 free"],
        ["x0"],
    ),
}


@pytest.mark.parametrize("name", SYSTEMS)
def test_unrelated_rows_delay_infeasible_status(directory, is_control, name):
    rows, bounds, integers = map(list, SYSTEMS[name])
    generator = random.Random(1)
    for _ in range(0 if is_control else 5000):
        terms = enumerate(generator.sample(range(200), 10), start=1)
        rows.append(" + ".join(f"{value} duty{index}" for value, index in terms) + " >= 3")
    bounds += [f"duty{index} <= 1" for index in range(0 if is_control else 200)]
    lines = ["Minimize", "cost: 49 x0 + 3 x2 + 7 x3", "Subject To"]
    lines += [f"r{index}: {row}" for index, row in enumerate(rows)]
    lines += ["Bounds", *bounds, "General", *integers, "End\n"]
    (directory / "model.lp").write_text("\n ".join(lines))
    job, _ = solve_within_cpu_limit(directory, 6, directory / "model.lp", "--threads", 1)
    assert job["status"] == "infeasible"
