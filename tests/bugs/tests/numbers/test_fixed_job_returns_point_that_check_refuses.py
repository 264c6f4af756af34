"""`--fix` closes the only depot, which then ships through an amplified violation.

--control fixes the depot as open.
"""

import pytest

from support.solves import run_shunter, solve_model, write_solution

MODEL = """\
min
 obj: 50 open
st
 demand: flow = 1
 limit: flow - 1e7 share <= 0
 link: share - open <= 0
bin
 open
end
"""


@pytest.mark.xfail(
    reason="a job decides the strict rule on the model with its fixings",
    strict=True,
    raises=AssertionError,
)
def test_fixed_job_returns_point_that_check_refuses(directory, is_control):
    model_path, solution_path = directory / "model.lp", directory / "result.sol"
    model_path.write_text(MODEL)
    fix_path = write_solution(directory / "fix.sol", {"open": int(is_control)})
    job = solve_model(directory, model_path, "--fix", fix_path, "--solution", solution_path)
    if job["status"] != "infeasible":
        checked = run_shunter(directory, "check", model_path, solution_path)
        assert checked["feasible"], checked
