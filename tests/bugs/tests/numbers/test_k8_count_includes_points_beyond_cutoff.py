"""--count --cutoff counts plans that cost more than the cutoff, and --cutoff returns such a plan."""

import itertools
from fractions import Fraction

from support.base import IS_CONTROL, describe_result, require
from support.exact_models import Model, describe_status, solve_model

# Prices after a currency conversion, with 5 decimal places.
COSTS = [
    "1150000000.12345",
    "1150000000.51872",
    "1150000001.25001",
    "1150000001.40377",
    "1150000900.75319",
]
CONTROL_COSTS = [cost[:-3] for cost in COSTS]


def test_k8_count_includes_points_beyond_cutoff(directory):
    costs = CONTROL_COSTS if IS_CONTROL else COSTS
    model = Model()
    for index, cost in enumerate(costs):
        model.add_binary(f"bid_{index}", cost)
    model.add_row("select", dict.fromkeys(model.columns, 1), "=", 2)
    path = model.write_lp(directory / "model.lp")
    totals = [
        Fraction(first) + Fraction(second) for first, second in itertools.combinations(costs, 2)
    ]
    expected_count = sum(total <= 2300000001 for total in totals)
    counted = solve_model(path, "--count", "--cutoff", 2300000001)
    require(min(totals) > 2300000000, "a plan is within the second cutoff")
    solved = solve_model(path, "--cutoff", 2300000000)
    is_count_wrong = (
        counted.get("status") == "counted" and int(counted["solution_count"]) != expected_count
    )
    expected = f"count {expected_count} within 2300000001, and no solution within 2300000000"
    actual = f"count {counted.get('solution_count')}, and {describe_status(solved)}"
    assert not (is_count_wrong or solved.get("objective") is not None), describe_result(
        expected, actual
    )
