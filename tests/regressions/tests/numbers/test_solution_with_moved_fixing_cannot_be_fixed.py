"""The solution of a job that has moved a fixed value can be fixed again.

With --control, the fixed value has 7 places and does not move.
"""

import pytest

from support.base import require
from support.solves import solve_model, write_solution

MODEL = """\
Maximize
 value: other - 100 overtime
Subject To
 third: 3 share = 1
 capacity: share + other - overtime <= 2
End
"""


def test_solution_with_moved_fixing_cannot_be_fixed(directory, is_control):
    model_path, solution_path = directory / "model.lp", directory / "own.sol"
    model_path.write_text(MODEL)
    share = "0.3333333" if is_control else "0.333333"
    fix_path = write_solution(directory / "fix.sol", {"share": share})
    job = solve_model(directory, model_path, "--fix", fix_path, "--solution", solution_path)
    require(job["status"] == "optimal", job)
    fixed_job = solve_model(directory, model_path, "--fix", solution_path)
    assert fixed_job["status"] == "optimal", fixed_job["detail"]
    assert fixed_job["objective"] == pytest.approx(job["objective"], abs=1e-6)
