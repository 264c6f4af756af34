"""The solution of a job that has moved a fixed value can be fixed again if it violates a relaxed row.

With --control, the relaxed row is satisfied.
"""

import pytest

from support.base import require
from support.solves import solve_model, write_solution

MODEL = """\
Maximize
 value: share + other - 100 overtime
Subject To
 third: 300 share = 100
 capacity: other - overtime <= 2
 demand: staff >= {demand}
Bounds
 staff <= 2
End
"""


def test_violating_solution_with_moved_fixing_cannot_be_fixed(directory, is_control):
    model_path, solution_path = directory / "model.lp", directory / "own.sol"
    model_path.write_text(MODEL.format(demand=1 if is_control else 3))
    fix_path = write_solution(directory / "fix.sol", {"share": "0.333333"})
    arguments = [directory, model_path, "--relax-rows", "demand=10"]
    job = solve_model(*arguments, "--fix", fix_path, "--solution", solution_path)
    require(job["status"] == "optimal", job)
    fixed_job = solve_model(*arguments, "--fix", solution_path)
    assert fixed_job["status"] == "optimal", fixed_job["detail"]
    assert fixed_job["objective"] == pytest.approx(job["objective"], abs=1e-6)
