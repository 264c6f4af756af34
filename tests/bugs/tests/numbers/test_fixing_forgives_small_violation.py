"""Fixing a job's own solution drops the charge of a relaxed row that it violates by less than 1e-6.

With --control, the violation is 1/3000.
"""

import pytest

from support.base import require
from support.solves import solve_model

MODEL = "Minimize\n cost: x\nSubject To\n demand: x >= 1\n capacity: {} x <= {}\nEnd\n"


@pytest.mark.xfail(
    reason="the allowance of a fixed value covers the violation", raises=AssertionError, strict=True
)
def test_fixing_forgives_small_violation(directory, is_control):
    model_path, solution_path = directory / "model.lp", directory / "own.sol"
    coefficient = 3000 if is_control else 3_000_000
    model_path.write_text(MODEL.format(coefficient, coefficient - 1))
    option = "--relax-rows=demand=1000000"
    job = solve_model(directory, model_path, option, "--solution", solution_path)
    require(job["status"] == "optimal", job)
    fixed_job = solve_model(directory, model_path, option, "--fix", solution_path)
    assert fixed_job["objective"] == pytest.approx(job["objective"], abs=1e-6)
