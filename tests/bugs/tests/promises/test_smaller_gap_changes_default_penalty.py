"""P2, J8: a local `solve` that restarts for a smaller gap derives another default penalty.

With --control, the restart of `fixed_charge.lp` has no time limit.
"""

from pathlib import Path

from support.base import require
from support.commands import require_success, run_shunter

DATA_DIRECTORY = Path(__file__).parent / "data/smaller_gap_changes_default_penalty"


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
    has_restarted = stored["open_node_count"] == 0 and job["gap"] <= 0.002 < stored["gap"]
    require(has_restarted, f"the search did not restart: {stored}, {job}")
    assert job["plan"]["violated_rows"] == []
    assert run_shunter("check", model_path, plan_path)["feasible"]
