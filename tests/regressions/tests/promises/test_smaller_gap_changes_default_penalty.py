"""P2, J8: a local `solve` that restarts for a smaller gap derives another default penalty.

With --control, the restart of `fixed_charge.lp` has no time limit.
"""

import shutil
from pathlib import Path

from support.base import require
from support.commands import require_success, run_shunter

DATA_DIRECTORY = Path(__file__).parent / "data/smaller_gap_changes_default_penalty"


def test_smaller_gap_replaces_feasible_plan_with_violation(directory, is_control):
    model_path, plan_path = DATA_DIRECTORY / "fixed_charge.lp", directory / "plan.sol"
    command = ["solve", model_path, "--relax-rows", "demand", "--solution", plan_path]
    copy_command = [*command[:4], "--threads", 1, "--data-dir", directory / "copy", "--gap", 0.002]
    command += ["--threads", 1, "--data-dir", directory / "job"]
    stored = require_success(run_shunter(*command, "--gap", 0.005, timeout_seconds=600))
    # Without time for a search, the restart shows as a root that is open again, or as a new job.
    shutil.copytree(directory / "job", directory / "copy")
    restarted = require_success(run_shunter(*copy_command, "--time-limit", 0))
    has_new_root = (stored["open_node_count"], restarted["open_node_count"]) == (0, 1)
    require(has_new_root or restarted["job_id"] == "2", f"no restart: {stored}, {restarted}")
    require(run_shunter("check", model_path, plan_path)["feasible"], f"infeasible plan: {stored}")
    command += ["--gap", 0.002]
    if not is_control:
        require_success(run_shunter(*command, "--time-limit", 1))
    job = require_success(run_shunter(*command, timeout_seconds=600))
    has_restarted = stored["open_node_count"] == 0 and job["gap"] <= 0.002 < stored["gap"]
    require(has_restarted, f"the search did not restart: {stored}, {job}")
    assert job["plan"]["violated_rows"] == []
    assert run_shunter("check", model_path, plan_path)["feasible"]
