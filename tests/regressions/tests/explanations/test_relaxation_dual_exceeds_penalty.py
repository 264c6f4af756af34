"""No dual of a relaxed row exceeds its penalty."""

import pytest

from support.duals import read_duals, solve_text


@pytest.mark.parametrize("side", [0, 1])
def test_relaxation_dual_exceeds_penalty(directory, side):
    """With the side 0 the job has no slack column, and with the side 1 that column is at its bound."""
    text = (
        "Minimize\n 1820 loco_1 + 910 loco_2\nSubject To\n"
        f" power_1: 3 loco_1 >= {side}\n power_2: 3 loco_2 >= 3\n"
        " flow_1: - park + loco_2 = 0\n flow_2: park + loco_1 = 0\n"
        "Bounds\n loco_1 <= 2\n loco_2 <= 2\n park <= 60\nGenerals\n loco_1 loco_2 park\nEnd\n"
    )
    solve_text(directory, text, "--relax-rows", "power_*=700")
    dual = read_duals(directory, "--relaxation")[1].get("power_1", 0)
    assert 700 * side - 1e-6 <= dual <= 700 + 1e-6
