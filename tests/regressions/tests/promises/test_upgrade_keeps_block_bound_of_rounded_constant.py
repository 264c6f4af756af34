"""A4: the upgrade withdraws a bound of 0.3.0 that the binary value of a decimal constant has raised.

The archive has the directories of two local solves of 0.3.0, by their status, for the model of
`test_block_bound_omits_decimal_error`. Neither has a solution. Never regenerate it.
"""

import tarfile
from pathlib import Path

import pytest

from support.commands import run_shunter

DATA_DIRECTORY = Path(__file__).with_name("data")
ARCHIVE_PATH = DATA_DIRECTORY / "upgrade_keeps_block_bound_of_rounded_constant.tar.xz"
OPTIMUM = 807.653948


@pytest.mark.parametrize("stored_status", ["cutoff", "time_limit"])
def test_upgrade_keeps_block_bound_of_rounded_constant(directory, stored_status):
    with tarfile.open(ARCHIVE_PATH) as archive:
        archive.extractall(directory)
    [job] = run_shunter("recover", "--data-dir", directory / stored_status)["jobs"]
    assert job["bound"] is None
    assert job["earlier_result"]["bound"] > OPTIMUM
