"""A job's own solution can be fixed again, also if its value has few decimal places.

With --control, the coefficient is 1/600, for which the value has 6 places.
"""

import pytest

from support.base import require
from support.solves import solve_model

MODEL = """\
Maximize
 value: milliseconds - 1e7 rest_minutes
Subject To
 limit: {coefficient} milliseconds + rest_minutes <= 2
End
"""


@pytest.mark.xfail(
    reason="Only a rounded or long fixed value gives its rows the rounding error",
    raises=AssertionError,
    strict=True,
)
def test_own_solution_with_short_value_cannot_be_fixed(directory, is_control):
    model_path, solution_path = directory / "model.lp", directory / "own.sol"
    model_path.write_text(MODEL.format(coefficient=1 / (600 if is_control else 60_000)))
    job = solve_model(directory, model_path, "--solution", solution_path)
    require(job["status"] == "optimal", job)
    fixed_job = solve_model(directory, model_path, "--fix", solution_path)
    assert fixed_job["status"] == "optimal", fixed_job["detail"]
