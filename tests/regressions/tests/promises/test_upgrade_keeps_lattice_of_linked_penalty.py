"""A3, A4: the upgrade withdraws a result of 0.3.0 whose lattice lost a cost beside a penalty of another equation.

The archive has the model and the directory of a local solve of 0.3.0. Never regenerate it.
With --control, the solve uses a new directory.
"""

import tarfile
from pathlib import Path

import pytest

from support.commands import run_shunter

ARCHIVE_PATH = Path(__file__).with_name("data") / "upgrade_keeps_lattice_of_linked_penalty.tar.xz"


def test_upgrade_keeps_lattice_of_linked_penalty(directory, is_control):
    with tarfile.open(ARCHIVE_PATH) as archive:
        archive.extractall(directory)
    data_directory = directory / ("new" if is_control else "stored")
    job = run_shunter("solve", directory / "model.lp", "--data-dir", data_directory, "--threads", 1)
    assert job["objective"] == pytest.approx(0, abs=1e-6)
