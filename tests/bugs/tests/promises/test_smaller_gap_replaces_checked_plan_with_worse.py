"""P2: a `solve` with a smaller `--gap` replaces a plan of 6533434 that `check` accepts with a worse one.

The rows are dependent up to their rounding. With --control, the command keeps its gap.
"""

import shutil
from pathlib import Path

from support.base import require
from support.commands import require_success, run_shunter, try_shunter

DATA_DIRECTORY = Path(__file__).parent / "data/smaller_gap_replaces_checked_plan_with_worse"


def test_smaller_gap_replaces_checked_plan_with_worse(directory, is_control):
    model_path = DATA_DIRECTORY / "model.lp"
    shutil.copytree(DATA_DIRECTORY / "gap_job", directory / "job")
    stored = try_shunter("check", model_path, DATA_DIRECTORY / "stored.sol")
    require(stored["feasible"], f"check refuses the stored plan: {stored}")
    options = ["--gap", 0.5 if is_control else 0, "--time-limit", 2, "--threads", 1]
    job = require_success(
        run_shunter("solve", model_path, *options, "--data-dir", directory / "job")
    )
    assert job["objective"] is not None
    assert job["objective"] <= stored["objective"] + 1e-6


def test_each_smaller_gap_keeps_stored_plan(directory):
    model_path, plan_path = DATA_DIRECTORY / "model.lp", directory / "plan.sol"
    shutil.copytree(DATA_DIRECTORY / "gap_job", directory / "job")
    stored = require_success(run_shunter("check", model_path, DATA_DIRECTORY / "stored.sol"))
    options = ["--threads", 1, "--data-dir", directory / "job", "--solution", plan_path]
    for expected_id, limits in [("2", ["--gap", 0.01]), ("3", ["--gap", 0, "--time-limit", 0])]:
        job = require_success(run_shunter("solve", model_path, *options, *limits))
        assert job["job_id"] == expected_id
        assert job["objective"] <= stored["objective"] + 1e-9
        assert any("depends on the feasibility tolerance" in text for text in job["warnings"])
        written = require_success(run_shunter("check", model_path, plan_path))
        assert written["objective"] <= stored["objective"] + 1e-9
