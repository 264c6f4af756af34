"""formats.md, Solutions: `check` refuses Gurobi's solution of Gurobi's LP file with an objective constant.

Gurobi 14 wrote both files. --control adds the line `Constant 1` to the solution.
"""

from support.commands import run_shunter

MODEL = r"""\ Model week
\ LP format - for model browsing. Use MPS format to capture full model detail.
Minimize
  3 crews + 12.5 Constant
Subject To
 cover: crews >= 2.5
Bounds
\ Note: variable lower bounds are 0 unless specified otherwise
 Constant = 1
Generals
 crews
End
"""
SOLUTION = """# Solution for model week
# Objective value = 21.5
crews 3
"""


def test_gurobi_solution_with_constant_reported_infeasible(directory, is_control):
    model_path, solution_path = directory / "week.lp", directory / "week.sol"
    model_path.write_text(MODEL)
    solution_path.write_text(SOLUTION + ("Constant 1\n" if is_control else ""))
    result = run_shunter("check", model_path, solution_path, timeout_seconds=50)
    assert (result["feasible"], result["objective"]) == (True, 21.5)
