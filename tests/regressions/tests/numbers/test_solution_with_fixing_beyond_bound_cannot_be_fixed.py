"""The solution of a job that has moved a fixed value beyond its bound can be fixed again.

With --control, that variable has no such bound.
"""

import pytest

from support.base import require
from support.solves import solve_model, write_solution

MODEL = """\
Maximize
 value: other - 100 overtime
Subject To
 minimum: 7 share >= 16
 capacity: 0.333333 share - stock + 100 other + overtime <= 5.873015
Bounds
 other <= 1
 share <= 2.2857143
 stock <= {upper}
End
"""


def test_solution_with_fixing_beyond_bound_cannot_be_fixed(directory, is_control):
    model_path, solution_path = directory / "model.lp", directory / "own.sol"
    model_path.write_text(MODEL.format(upper=5 if is_control else 17 / 9))
    fix_path = write_solution(directory / "fix.sol", {"share": "2.285714", "stock": "1.888889"})
    arguments = [directory, model_path, "--feasibility-tolerance", "1e-6"]
    job = solve_model(*arguments, "--fix", fix_path, "--solution", solution_path)
    require(job["status"] == "optimal", job)
    fixed_job = solve_model(*arguments, "--fix", solution_path)
    assert fixed_job["status"] == "optimal", fixed_job["detail"]
    assert fixed_job["objective"] == pytest.approx(job["objective"], abs=1e-6)
