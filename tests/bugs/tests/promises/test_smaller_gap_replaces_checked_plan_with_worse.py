"""P2: a `solve` with a smaller `--gap` replaces a plan of 6533434 that `check` accepts with a worse one.

The rows are dependent up to their rounding. With --control, the command keeps its gap.
"""

import shutil
from pathlib import Path

import pytest

from support.base import require
from support.command_cluster import require_success, run_shunter

DATA_DIRECTORY = Path(__file__).parent / "data/smaller_gap_replaces_checked_plan_with_worse"


@pytest.mark.xfail(
    reason="The replacing job solves the continuous columns of its start again",
    strict=False,
    raises=AssertionError,
)
def test_smaller_gap_replaces_checked_plan_with_worse(directory, is_control):
    model_path = DATA_DIRECTORY / "model.lp"
    shutil.copytree(DATA_DIRECTORY / "gap_job", directory / "job")
    stored = run_shunter("check", model_path, DATA_DIRECTORY / "stored.sol")
    require(stored["feasible"], f"check refuses the stored plan: {stored}")
    options = ["--gap", 0.5 if is_control else 0, "--time-limit", 2, "--threads", 1]
    job = require_success(
        run_shunter("solve", model_path, *options, "--data-dir", directory / "job")
    )
    assert job["objective"] is not None
    assert job["objective"] <= stored["objective"] + 1e-6
