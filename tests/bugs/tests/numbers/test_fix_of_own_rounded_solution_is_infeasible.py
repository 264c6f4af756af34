"""A solution that violates a bound within the tolerance is infeasible as a `--fix` file.

--control rounds the batch size up.
"""

import pytest

from support.base import describe_result, require
from support.cpu_time import solve_within_cpu_limit
from support.solves import run_shunter, solve_model

MODEL = """\
Minimize
 obj: +0.513163 x0 +35.534685 x1 +38.222743 x2 -16.666667 x3 +0.514263 x4 +41.48209 x5 +42.051171 x6
 -16.666667 x7
Subject To
 d0: +33.333333 x1 +33.333333 x2 -33.333333 x3 -1.0 x0 = 130.0
 d1: +33.333333 x5 +33.333333 x6 -33.333333 x7 -1.0 x4 +1.0 x0 = 70.0
Bounds
 0.0 <= x1 <= 10
 0.0 <= x2 <= 10
 0.0 <= x3 <= 10
 0.0 <= x5 <= 10
 0.0 <= x6 <= 10
 0.0 <= x7 <= 10
General
 x1 x2 x3 x5 x6 x7
End
"""
STOCK_MODEL = """\
Minimize
 obj: 8 stock_a + 30 lots_a + 9 stock_b + 35 lots_b + 3 stock_c + 40 lots_c
Subject To
 week_a: 33.333333 lots_a - stock_a = 70
 week_b: 33.333333 lots_b - stock_b + stock_a = 30
 week_c: 33.333333 lots_c - stock_c + stock_b = 130
General
 lots_a lots_b lots_c
End
"""


def test_fix_of_own_rounded_solution_is_infeasible(directory, is_control):
    model_path = directory / "model.lp"
    solution_path = directory / "plan.sol"
    model_path.write_text(MODEL.replace("33.333333", "33.333334") if is_control else MODEL)
    solve_model(directory, model_path, "--solution", solution_path)
    checked = run_shunter(directory, "check", model_path, solution_path)
    require(checked["feasible"], f"check gave {checked}")
    job = solve_model(directory, model_path, "--fix", solution_path, "--time-limit", 10)
    assert job["status"] == "optimal", describe_result("optimal", job["status"])


@pytest.mark.parametrize("zeros", ["", "lots_b 0\nstock_b 0\n"], ids=["sparse", "complete"])
def test_fixed_value_is_no_strict_inequality(directory, is_control, zeros):
    """29.999999 is 1e-6 from a short number, like the side of a strict inequality."""
    model_path, solution_path = directory / "model.lp", directory / "plan.sol"
    model_path.write_text(STOCK_MODEL)
    stock = 29.9999990001 if is_control else 29.999999000000003
    solution_path.write_text(
        f"=obj= 0\nlots_a 3\nstock_a {stock}\nlots_c 4\nstock_c 3.333332\n{zeros}"
    )
    checked = run_shunter(directory, "check", model_path, solution_path)
    require(checked["feasible"], f"check gave {checked}")
    job, _ = solve_within_cpu_limit(
        directory, 10, model_path, "--fix", solution_path, "--threads", 1
    )
    assert job["status"] == "optimal", describe_result("optimal", job["status"])
    assert job["objective"] == pytest.approx(checked["objective"], abs=1e-4)
