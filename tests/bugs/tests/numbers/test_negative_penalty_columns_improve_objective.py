"""Penalty columns keep values of about -1e-12, so the objective of an `optimal` job passes the optimum.

--control lowers the penalty to 1e4.
"""

from pathlib import Path

import pytest

from support.solves import solve_model

DATA_DIRECTORY = Path(__file__).parent / "data" / "negative_penalty_columns_improve_objective"
OPTIMA = {"reservoirs": 420271.07209, "wagons": 988032.6883}


@pytest.mark.parametrize("name", OPTIMA)
@pytest.mark.parametrize("pattern", ["d*", "d*=1e12"])
def test_negative_penalty_columns_improve_objective(directory, is_control, name, pattern):
    options = ["--relax-rows", "d*=1e4" if is_control else pattern]
    job = solve_model(directory, DATA_DIRECTORY / f"{name}.lp", *options)
    assert job["status"] == "optimal"
    assert job["plan"]["violated_row_count"] == 0
    assert job["plan"]["true_cost"] == pytest.approx(OPTIMA[name], rel=1e-9)
    assert job["objective"] == pytest.approx(OPTIMA[name], rel=1e-9)


def test_negative_penalty_columns_meet_cutoff_above_maximum(directory, is_control):
    options = ["--relax-rows", "d*=1e4" if is_control else "d*", "--cutoff", 420271.08]
    job = solve_model(directory, DATA_DIRECTORY / "reservoirs.lp", *options)
    assert job["status"] == "cutoff", f"objective={job['objective']}"


def test_negative_shortage_columns_improve_objective(directory, is_control):
    text = (DATA_DIRECTORY / "reservoirs_with_shortages.lp").read_text()
    model_path = directory / "model.lp"
    model_path.write_text(text.replace("10000000000.0", "1e4") if is_control else text)
    job = solve_model(directory, model_path)
    assert job["objective"] == pytest.approx(OPTIMA["reservoirs"], rel=1e-9)
