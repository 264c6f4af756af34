"""P2, J8: a local `solve` that restarts for a smaller gap derives another default penalty.

6533434 stored `stopped_job` with `--gap 0.3`. With --control, the new binary stores that job,
and the restart of `fixed_charge.lp` has no time limit.
"""

import shutil
from pathlib import Path

from support.base import require
from support.commands import require_success, run_shunter

DATA_DIRECTORY = Path(__file__).parent / "data/smaller_gap_changes_default_penalty"


def test_smaller_gap_changes_default_penalty(directory, is_control):
    command = ["solve", DATA_DIRECTORY / "model.lp", "--start", DATA_DIRECTORY / "start.sol"]
    command += ["--relax-rows", "a*=2.5", "--relax-rows", "b*"]
    command += ["--threads", 1, "--data-dir", directory / "job"]
    if not is_control:
        shutil.copytree(DATA_DIRECTORY / "stopped_job", directory / "job")
    stored = require_success(run_shunter(*command, "--gap", 0.3))
    require(stored["plan"]["violated_row_count"] > 0, f"no row is violated: {stored}")
    resumed = require_success(run_shunter(*command))
    assert resumed["objective"] <= stored["objective"], (stored["plan"], resumed["plan"])


def test_smaller_gap_replaces_feasible_plan_with_violation(directory, is_control):
    model_path, plan_path = DATA_DIRECTORY / "fixed_charge.lp", directory / "plan.sol"
    command = ["solve", model_path, "--relax-rows", "demand", "--solution", plan_path]
    command += ["--threads", 1, "--data-dir", directory / "job"]
    stored = require_success(run_shunter(*command, "--gap", 0.005, timeout_seconds=600))
    require(run_shunter("check", model_path, plan_path)["feasible"], f"infeasible plan: {stored}")
    command += ["--gap", 0.002]
    if not is_control:
        require_success(run_shunter(*command, "--time-limit", 1))
    job = require_success(run_shunter(*command, timeout_seconds=600))
    require(job["job_id"] == "2", f"the search did not restart: {job}")
    assert job["plan"]["violated_rows"] == []
    assert run_shunter("check", model_path, plan_path)["feasible"]
