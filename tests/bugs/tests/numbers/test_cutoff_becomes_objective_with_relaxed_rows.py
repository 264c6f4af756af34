"""A negative penalty variable does not make a `--cutoff` below the optimum attainable.

--control uses a cutoff of -1e6, which is beyond the gain of such a variable.
"""

from pathlib import Path

import pytest

from support.solves import solve_model

MODEL_PATH = Path(__file__).parent / "data/cutoff_becomes_objective_with_relaxed_rows/sourcing.lp"
OPTIMUM = 29845.33333


def build_penalties(large_penalty):
    small_penalties = {"r4_": 1e4, "r14_": 1e4, "r5_": 0.5, "r15_": 0.5}
    return {**small_penalties, "r2_": large_penalty, "r12_": large_penalty}


def solve_relaxed_model(directory, large_penalty, cutoff):
    options = [f"--relax-rows={row}={cost}" for row, cost in build_penalties(large_penalty).items()]
    return solve_model(directory, MODEL_PATH, *options, f"--cutoff={cutoff}")


@pytest.mark.parametrize(("penalty", "cutoff"), [(1e6, 29844), (1e9, 29000), (1e11, 1000)])
def test_cutoff_becomes_objective_with_relaxed_rows(directory, is_control, penalty, cutoff):
    job = solve_relaxed_model(directory, penalty, -1e6 if is_control else cutoff)
    assert job["status"] == "cutoff"


def format_penalized_model(large_penalty):
    text = MODEL_PATH.read_text()
    for row, cost in build_penalties(large_penalty).items():
        text = text.replace(f" {row}: ", f" {row}: +1 shortfall_{row} -1 excess_{row} ")
        text = text.replace("obj: ", f"obj: +{cost} shortfall_{row} +{cost} excess_{row} ")
    return text


def test_cutoff_becomes_objective_with_penalty_variables(directory, is_control):
    model_path = directory / "model.lp"
    model_path.write_text(format_penalized_model(1e9))
    job = solve_model(directory, model_path, f"--cutoff={-1e6 if is_control else 29000}")
    assert job["status"] == "cutoff"


@pytest.mark.parametrize(("penalty", "cutoff"), [(1e6, 29844.2), (1e9, 29000), (1e11, 1000)])
def test_cutoff_becomes_objective_with_capped_penalties(directory, is_control, penalty, cutoff):
    total = " + ".join(f"shortfall_{row} + excess_{row}" for row in build_penalties(penalty))
    text = format_penalized_model(penalty).replace("Bounds", f" total: {total} <= 50000\nBounds")
    model_path = directory / "model.lp"
    model_path.write_text(text)
    job = solve_model(directory, model_path, f"--cutoff={-1e6 if is_control else cutoff}")
    assert job["status"] == "cutoff"


def test_cutoff_above_relaxed_optimum_keeps_objective(directory):
    job = solve_relaxed_model(directory, 1e9, 29846)
    assert job["objective"] == pytest.approx(OPTIMUM, abs=1e-3)


def test_cutoff_below_optimum_admits_inexact_plan(directory):
    assert solve_relaxed_model(directory, 1e9, 29845)["status"] == "cutoff"
