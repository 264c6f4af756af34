"""P3: a job that 6533434 has presolved with a fault reports a valid bound after the upgrade.

That version took the side 1.9999999999999998 to exclude 2. With --control, the job is a new one.
"""

import shutil
from pathlib import Path

import pytest

from support.command_cluster import require_success, run_shunter

DATA_DIRECTORY = Path(__file__).parent / "data/job_of_earlier_version_keeps_wrong_bound"
# With x = 2 and no y, the shortages are below 10,000.
FEASIBLE_OBJECTIVE = -190_000


@pytest.mark.xfail(
    reason="A stored job keeps its presolve result and its closed regions",
    strict=True,
    raises=AssertionError,
)
def test_job_of_earlier_version_keeps_wrong_bound(directory, is_control):
    if not is_control:
        shutil.copytree(DATA_DIRECTORY / "stopped_job", directory / "job")
    options = ["--threads", 1, "--time-limit", 1, "--data-dir", directory / "job"]
    job = require_success(run_shunter("solve", DATA_DIRECTORY / "model.lp", *options))
    assert job["bound"] is None or job["bound"] <= FEASIBLE_OBJECTIVE
