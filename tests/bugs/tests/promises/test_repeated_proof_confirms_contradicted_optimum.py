"""The repeated proof of an optimum of 6533434 ends with a bound above it, and the optimum stays.

The stored objective owes 0.13 to the feasibility tolerance. With --control, the job is a new one.
"""

import shutil
from pathlib import Path

import pytest

from support.commands import require_success, run_shunter

DATA_DIRECTORY = Path(__file__).parent / "data/repeated_proof_confirms_contradicted_optimum"


@pytest.mark.xfail(
    reason="A stored solution that `check` accepts is never replaced by a worse one",
    strict=True,
    raises=AssertionError,
)
def test_repeated_proof_confirms_contradicted_optimum(directory, is_control):
    if not is_control:
        shutil.copytree(DATA_DIRECTORY / "finished_job", directory / "job")
    command = ["solve", DATA_DIRECTORY / "model.lp", "--threads", 1]
    expected = require_success(run_shunter(*command))
    job = require_success(run_shunter(*command, "--data-dir", directory / "job"))
    assert job["objective"] == pytest.approx(expected["objective"], rel=2e-9)
