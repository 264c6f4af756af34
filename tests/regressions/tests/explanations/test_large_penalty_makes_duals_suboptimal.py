"""`duals` has `is_optimal` only at the optimum of its program, also beside a large penalty."""

import pytest

from support.commands import require_success, run_shunter

MODEL = """Minimize
 cost: 1.43 fill_1 + 1.44 fill_2 + 1.51 fill_3 + 1.5 fill_4 + 1.75 fill_5
Subject To
 leg_1: fill_1 - tank_1 = 1900
 leg_2: tank_1 + fill_2 - tank_2 = 800
 leg_3: tank_2 + fill_3 >= 2000
 leg_4: fill_4 + tank_3 >= {demand}
 depot: fill_4 + fill_5 <= 10
 reserve: fill_5 - tank_3 = 0
Bounds
 tank_1 <= 3000
 tank_2 <= 3000
End
"""
THREE_ROW_MODEL = """Minimize
 cost: 1.43 fill_1 + 1.44 fill_2 + 1.51 fill_3
Subject To
 leg_1: fill_1 - tank_1 = 1900
 leg_2: tank_1 + fill_2 - tank_2 = 800
 leg_3: tank_2 + fill_3 >= 2000
Bounds
 tank_1 <= 3000
 tank_2 <= 3000
End
"""


def get_penalty(is_control):
    return 1e9 if is_control else 1e15


def get_optimal_duals(directory, text, penalty):
    model, data_directory = directory / "fuel.lp", directory / "data"
    model.write_text(text)
    relaxation = f"--relax-rows=leg_*={penalty}"
    job = require_success(
        run_shunter("solve", model, relaxation, "--threads=1", "--data-dir", data_directory)
    )
    reply = require_success(run_shunter("duals", "1", "--data-dir", data_directory))
    assert reply["is_optimal"]
    assert reply["objective"] == pytest.approx(job["objective"])
    return reply


def test_large_penalty_on_three_rows_keeps_duals_optimal(directory, is_control):
    reply = get_optimal_duals(directory, THREE_ROW_MODEL, get_penalty(is_control))
    assert [dual["value"] for dual in reply["duals"]] == pytest.approx([1.43] * 3)


@pytest.mark.parametrize("demand", [5, 14])
def test_large_penalty_makes_duals_suboptimal(directory, is_control, demand):
    penalty = get_penalty(is_control)
    reply = get_optimal_duals(directory, MODEL.format(demand=demand), penalty)
    duals, reduced_costs = (
        {entry["name"]: entry["value"] for entry in reply[key]}
        for key in ("duals", "reduced_costs")
    )
    expected = [1.43, 1.43, 1.43, penalty if demand > 10 else 1.5]
    assert [duals[f"leg_{index}"] for index in range(1, 5)] == pytest.approx(expected)
    # Which of these two columns is basic decides the dual of `reserve`, but not their sum.
    assert reduced_costs.get("fill_5", 0) + reduced_costs.get("tank_3", 0) == pytest.approx(0.25)
