"""A job that 6533434 stored with `--relax-rows` stays `optimal` at a cost 9% above that of a new job.

Its rounded rows hold only within the tolerance. With --control, the job is a new one.
"""

import shutil
from pathlib import Path

import pytest

from support.commands import require_success, run_shunter

DATA_DIRECTORY = Path(__file__).parent / "data/stored_default_penalty_raises_cost"


@pytest.mark.xfail(
    reason="A stored job keeps its default penalty", strict=True, raises=AssertionError
)
def test_stored_default_penalty_raises_cost(directory, is_control):
    if not is_control:
        shutil.copytree(DATA_DIRECTORY / "finished_job", directory / "job")
    command = ["solve", DATA_DIRECTORY / "model.lp", "--fix", DATA_DIRECTORY / "fix.sol"]
    command += ["--relax-rows", "*", "--threads", 1]
    expected = require_success(run_shunter(*command))
    job = require_success(run_shunter(*command, "--data-dir", directory / "job"))
    assert job["plan"]["true_cost"] <= expected["plan"]["true_cost"] + 1e-6
