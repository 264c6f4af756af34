"""`--relax-rows '*'` ends a feasible power flow model of about 390 columns as `failed`.

--control states a penalty of 1e6.
"""

from pathlib import Path

import pytest

from support.base import require
from support.solves import solve_model

DATA_DIRECTORY = Path(__file__).parent / "data" / "default_penalty_fails_feasible_network"


@pytest.mark.parametrize("name", ["free_angles", "bounded_angles", "distant_bound"])
def test_default_penalty_fails_feasible_network(directory, is_control, name):
    model_path = DATA_DIRECTORY / f"{name}.lp"
    reference = solve_model(directory, model_path)
    require(reference["status"] == "optimal", f"status is {reference['status']}")
    job = solve_model(directory, model_path, "--relax-rows", "*=1e6" if is_control else "*")
    assert job["status"] == "optimal", f"objective={job['objective']} bound={job['bound']}"
    assert job["plan"]["true_cost"] == pytest.approx(reference["objective"], rel=2e-9)
