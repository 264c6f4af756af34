"""A `solve` that refuses the directory of 6533434 has converted it, so that version cannot open it.

With --control, the command is refused for a missing --start file, before it opens the directory.
"""

import shutil
from pathlib import Path

import pytest

from support.base import require
from support.command_cluster import run_shunter

DATA_DIRECTORY = Path(__file__).parent / "data/job_of_earlier_version_keeps_wrong_bound"


def read_format_version(job_directory):
    return int.from_bytes((job_directory / "log").read_bytes()[8:12], "little")


@pytest.mark.xfail(
    reason="The replica starts before the models are compared", strict=True, raises=AssertionError
)
def test_refused_solve_converts_directory(directory, is_control):
    job_directory = shutil.copytree(DATA_DIRECTORY / "stopped_job", directory / "job")
    require(read_format_version(job_directory) == 3, "the fixture does not have format 3")
    options = ["--data-dir", job_directory]
    if is_control:
        options += ["--start", directory / "missing.sol"]
    result = run_shunter("solve", DATA_DIRECTORY / "network.lp", *options)
    expected_text = "missing.sol" if is_control else "a different model"
    require(expected_text in result.get("message", ""), f"unexpected result: {result}")
    assert read_format_version(job_directory) == 3
