"""A2: `--fix` of a complete solution that `check` accepts is `infeasible` if the model has an SOS or a
semicontinuous variable. --control omits that section.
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
 demand: own + hired >= 1
Bounds
 {lower} <= own <= 9
 hired <= 9
General
 days_off
{section}End
"""


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="The fixing counts as a margin")
@pytest.mark.parametrize(
    ("lower", "section"),
    [(2, "Semi-Continuous\n own\n"), (0, "SOS\n source: S1:: own:1 hired:2\n")],
    ids=["semicontinuous", "sos"],
)
def test_complete_fix_with_logic_is_infeasible(directory, is_control, lower, section):
    model_path = directory / "model.lp"
    model_path.write_text(MODEL.format(lower=lower, section="" if is_control else section))
    values = {"least_rest": 1.500001, "mean_rest": 1.5, "days_off": 3, "own": 3, "hired": 0}
    solution_path = write_solution(directory / "plan.sol", values)
    is_feasible = run_shunter(directory, "check", model_path, solution_path)["feasible"]
    require(is_feasible, "check refuses the solution")
    assert solve_model(directory, model_path, "--fix", solution_path)["status"] == "optimal"
