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


def test_fixed_job_returns_point_that_check_refuses(directory, is_control):
    model_path, solution_path = directory / "model.lp", directory / "result.sol"
    model_path.write_text(MODEL)
    fix_path = write_solution(directory / "fix.sol", {"open": int(is_control)})
    job = solve_model(directory, model_path, "--fix", fix_path, "--solution", solution_path)
    if job["status"] != "infeasible":
        checked = run_shunter(directory, "check", model_path, solution_path)
        assert checked["feasible"], checked


@pytest.mark.parametrize("has_free_integer", [False, True])
@pytest.mark.parametrize("has_start", [False, True])
@pytest.mark.parametrize("can_open", [False, True])
def test_unfixed_model_decides_amplification_rule(directory, has_free_integer, has_start, can_open):
    """If the depot cannot open, no solution meets the rule, and `check` accepts the shipment."""
    model = MODEL.replace("bin\n", f" permit: open <= {int(can_open)}\nbin\n")
    if has_free_integer:
        model = model.replace("bin\n", " fleet: flow - 2 truck - 3 train <= 0\nbin\n truck train\n")
    model_path = directory / "model.lp"
    model_path.write_text(model)
    point = {"open": 0, "flow": 1, "share": 1e-7} | ({"truck": 1} if has_free_integer else {})
    start_path = write_solution(directory / "start.sol", point)
    fix_path = write_solution(directory / "fix.sol", {"open": 0})
    start_options = ["--start", start_path] if has_start else []
    job = solve_model(directory, model_path, "--fix", fix_path, *start_options)
    assert job["status"] == ("infeasible" if can_open else "optimal")
    assert run_shunter(directory, "check", model_path, start_path)["feasible"] != can_open
