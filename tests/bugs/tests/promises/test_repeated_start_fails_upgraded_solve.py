"""Repeating a solve of 6533434 ends as `failed` if its own `--start` refutes the stored optimum.

With --control, the stored job had no start.
"""

import shutil
from pathlib import Path

import pytest

from support.commands import try_shunter

DATA_DIRECTORY = Path(__file__).parent / "data/repeated_start_fails_upgraded_solve"


def test_repeated_start_fails_upgraded_solve(directory, is_control):
    name = "finished_job_without_start" if is_control else "finished_job"
    shutil.copytree(DATA_DIRECTORY / name, directory / "job")
    options = ["--start", DATA_DIRECTORY / "start.sol", "--data-dir", directory / "job"]
    job = try_shunter("solve", DATA_DIRECTORY / "model.lp", "--threads", 1, *options)
    assert (job["status"], job["exit_code"]) == ("optimal", 0), job["detail"]
    assert job["objective"] == pytest.approx(7988.706077)
