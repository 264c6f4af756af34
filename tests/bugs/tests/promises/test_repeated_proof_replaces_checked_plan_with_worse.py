"""P2: a repeated `solve` replaces a stored plan that `check` accepts with one that costs 47% more.

The plan of 6533434 violates no row by over 5e-10. With --control, the new binary stores the first plan.
"""

import shutil
from pathlib import Path

import pytest

from support.base import require
from support.commands import require_success, run_shunter, try_shunter

DATA_DIRECTORY = Path(__file__).parent / "data/repeated_proof_replaces_checked_plan_with_worse"
FIX_OPTIONS = ["--fix", DATA_DIRECTORY / "fix.sol"]


@pytest.mark.parametrize(
    ("name", "options"),
    [
        ("finished_job", []),
        ("finished_cutoff_job", ["--cutoff", 4]),
        ("finished_fixed_job", FIX_OPTIONS),
        ("finished_relaxed_job", [*FIX_OPTIONS, "--relax-rows", "d0=1e12"]),
    ],
)
def test_repeated_proof_replaces_checked_plan_with_worse(directory, is_control, name, options):
    model_path, plan_path = DATA_DIRECTORY / "model.lp", directory / "plan.sol"
    if is_control and "--cutoff" in options:
        options = ["--cutoff", 5]
    command = ["solve", model_path, *options, "--threads", 1, "--data-dir", directory / "job"]
    if is_control:
        require_success(run_shunter(*command, "--solution", plan_path))
    else:
        shutil.copytree(DATA_DIRECTORY / name, directory / "job")
        shutil.copy(DATA_DIRECTORY / "stored.sol", plan_path)
    stored = try_shunter("check", model_path, plan_path)
    require(stored["feasible"], f"check refuses the stored plan: {stored}")
    expected_objective = pytest.approx(stored["objective"], abs=1e-6)
    for _ in range(2):
        job = require_success(run_shunter(*command, "--solution", plan_path))
        assert (job["job_id"], job["objective"]) == ("1", expected_objective)
        written = try_shunter("check", model_path, plan_path)
        assert (written["feasible"], written["objective"]) == (True, expected_objective)
