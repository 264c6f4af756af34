"""`--count --cutoff` must count no point beyond the cutoff, also with times in epoch seconds.

Two departures have integer times and a delay cost of 60 a second. The cutoff is 1e-5 below an attainable
cost, to count the strictly cheaper plans. With --control, the times count from 0.
"""

from itertools import product

import pytest

from support.solves import solve_model

EPOCH_SECONDS = 1_700_000_000
DELAY_COST, MAX_DELAY, HEADWAY = 60, 10, 2


def format_model(origin):
    return f"""Minimize
 delay: {DELAY_COST} first + {DELAY_COST} second - {2 * DELAY_COST * origin}
Subject To
 headway: second - first >= {HEADWAY}
Bounds
 {origin} <= first <= {origin + MAX_DELAY}
 {origin} <= second <= {origin + MAX_DELAY}
General
 first second
End
"""


@pytest.mark.parametrize("cutoff", [599.99999, 119.99999, 600, 120])
def test_count_rounds_cutoff_to_large_constant(directory, is_control, cutoff):
    model_path = directory / "model.lp"
    model_path.write_text(format_model(0 if is_control else EPOCH_SECONDS))
    expected_count = sum(
        second - first >= HEADWAY and DELAY_COST * (first + second) <= cutoff
        for first, second in product(range(MAX_DELAY + 1), repeat=2)
    )
    job = solve_model(directory, model_path, "--count", "--cutoff", cutoff)
    assert (job["status"], job["solution_count"]) == ("counted", expected_count)
