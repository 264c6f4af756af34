"""A2: `--fix` of a complete solution that `check` accepts ends as `infeasible`.

HiGHS writes such values for a max-min objective, as in MIPLIB's b-ball. --control uses 1.5000009.
"""

from support.solves import run_shunter, solve_model, write_solution

MODEL = """Maximize
 least_rest
Subject To
 mean: 2 mean_rest - days_off = 0
 least: least_rest - mean_rest <= 0
 roster: days_off <= 3
General
 days_off
End
"""


def test_fix_of_checked_highs_solution_is_infeasible(directory, is_control):
    model_path = directory / "model.lp"
    model_path.write_text(MODEL)
    values = {"least_rest": 1.5000009 if is_control else 1.500001, "mean_rest": 1.5, "days_off": 3}
    solution_path = write_solution(directory / "highs.sol", values)
    is_feasible = run_shunter(directory, "check", model_path, solution_path)["feasible"]
    result = solve_model(directory, model_path, "--fix", solution_path)
    assert result["status"] == ("optimal" if is_feasible else "infeasible")
