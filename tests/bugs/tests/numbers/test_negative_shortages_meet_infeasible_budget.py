"""A5, A8: a budget 0.1% below the least cost is `optimal`, with a plan that beats that cost.

--control sets the budget 1% below the least cost.
"""

import random

import pytest

from support.solves import solve_model

SITE_COUNT = 165


def format_model(seed, budget):
    """A transportation LP with a total-cost variable, and a penalty of 1e6 on shortages."""
    rng, sites = random.Random(seed), range(SITE_COUNT)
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


@pytest.mark.xfail(reason="no solution meets the strict rule", strict=True, raises=AssertionError)
@pytest.mark.parametrize("seed", range(2))
def test_negative_shortages_meet_infeasible_budget(directory, is_control, seed):
    path = directory / "model.lp"
    path.write_text(format_model(seed, "inf"))
    optimum = solve_model(directory, path)["objective"]
    path.write_text(format_model(seed, int(optimum * (0.99 if is_control else 0.999))))
    status = solve_model(directory, path, "--time-limit", 40)
    assert status["status"] == "infeasible"
