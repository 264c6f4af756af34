"""A2: `--fix` of a complete solution that `check` accepts is `infeasible` if an unrelated row has a
margin of 1e-4. --control uses 1e-3.
"""

import pytest

from support.base import require
from support.solves import run_shunter, solve_model, write_solution

MODEL = """Maximize
 least_rest
Subject To
 mean: 2 mean_rest - days_off = 0
 least: least_rest - mean_rest <= 0
 roster: days_off <= 3
 used: amount - {margin} is_used >= 0
General
 days_off
Binaries
 is_used
End
"""


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="The fixing counts as a margin")
def test_wide_margin_refuses_checked_fix(directory, is_control):
    model_path = directory / "model.lp"
    model_path.write_text(MODEL.format(margin="0.001" if is_control else "0.0001"))
    values = {"least_rest": 1.500001, "mean_rest": 1.5, "days_off": 3, "amount": 3, "is_used": 1}
    solution_path = write_solution(directory / "plan.sol", values)
    is_feasible = run_shunter(directory, "check", model_path, solution_path)["feasible"]
    require(is_feasible, "check refuses the solution")
    assert solve_model(directory, model_path, "--fix", solution_path)["status"] == "optimal"
