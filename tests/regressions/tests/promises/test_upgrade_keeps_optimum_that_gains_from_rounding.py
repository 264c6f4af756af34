"""A3, A31, O28: a job of 0.2.0 that stays `optimal` has the optimum of its file.

The archive has a tour with times of 4e9 and a cost of delay, and its local solve by 0.2.0. Never
regenerate it. With --control, the solve has a new directory.
"""

import tarfile
from pathlib import Path

import pytest

from support.commands import run_shunter

NAME = "upgrade_keeps_optimum_that_gains_from_rounding"
ARCHIVE_PATH = Path(__file__).with_name("data") / f"{NAME}.tar.xz"


def test_upgrade_keeps_optimum_that_gains_from_rounding(directory, is_control):
    with tarfile.open(ARCHIVE_PATH) as archive:
        archive.extractall(directory)
    data_directory = directory / ("new" if is_control else "tour")
    job = run_shunter("solve", directory / "tour.lp", "--data-dir", data_directory, "--threads", 1)
    assert job["status"] == "optimal"
    assert job["objective"] == pytest.approx(1_937_084.3, rel=1e-9)
