"""The reported optimum of a blend with 6-place shares is infeasible as a `--fix` file.

--control omits `--fix`.
"""

import pytest

from support.base import describe_result, require
from support.cpu_time import solve_within_cpu_limit
from support.solves import run_shunter, solve_model

MODEL = """\
Minimize
 obj: + 5.428571 x0 + 4.333333 x1 + 6.066667 x2 + 4.333333 x3 + 3.166667 x4 + 29.666667 x5 + 15.666667 x6 +
 15.333333 x7
 + 30.0 x8 + 25.333333 x9
Subject To
 d0: + 1.0 x0 + 1.0 x1 + 1.0 x2 + 1.0 x3 + 1.0 x4 = 36.714286
 c1: + 0.266862 x0 + 0.373541 x1 + 0.264249 x2 + 0.422414 x3 + 0.070826 x4 >= 8.672108
 c2: + 0.150538 x0 + 0.404669 x1 + 0.238342 x2 + 0.25431 x3 + 0.283305 x4 >= 11.336349
 c3: + 0.404692 x0 + 0.140078 x1 + 0.124352 x2 + 0.168103 x3 + 0.197302 x4 >= 5.65072
 c4: + 0.177908 x0 + 0.081712 x1 + 0.373057 x2 + 0.155172 x3 + 0.448567 x4 >= 11.055108
 c5: + 1.0 x0 - 10.0 x5 <= 0.0
 c6: + 1.0 x1 - 10.0 x6 <= 0.0
 c7: + 1.0 x2 - 10.0 x7 <= 0.0
 c8: + 1.0 x3 - 10.0 x8 <= 0.0
 c9: + 1.0 x4 - 10.0 x9 <= 0.0
Bounds
General
 x5
 x6
 x7
 x8
 x9
End
"""


def test_fix_of_own_blend_solution_is_infeasible(directory, is_control):
    model_path = directory / "model.lp"
    solution_path = directory / "plan.sol"
    model_path.write_text(MODEL)
    solve_model(directory, model_path, "--solution", solution_path)
    checked = run_shunter(directory, "check", model_path, solution_path)
    require(checked["feasible"], f"check gave {checked}")
    options = [] if is_control else ["--fix", solution_path]
    job, _ = solve_within_cpu_limit(directory, 10, model_path, "--threads", 1, *options)
    assert job["objective"] == pytest.approx(checked["objective"], rel=1e-5), describe_result(
        checked["objective"], f"{job['status']} with objective {job['objective']}"
    )
