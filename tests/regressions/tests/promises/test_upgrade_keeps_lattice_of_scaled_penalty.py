"""A3, A4: the upgrade withdraws a wrong result of 0.3.0 if a scaled equation or an inequality links the penalty.

The archive has two models, each with the directory of a local solve of 0.3.0. Never regenerate it.
With --control, the solve uses a new directory.
"""

import tarfile
from pathlib import Path

import pytest

from support.commands import run_shunter

ARCHIVE_PATH = Path(__file__).with_name("data") / "upgrade_keeps_lattice_of_scaled_penalty.tar.xz"


@pytest.mark.parametrize("link_kind", ["scaled", "inequality"])
def test_upgrade_keeps_lattice_of_scaled_penalty(directory, is_control, link_kind):
    with tarfile.open(ARCHIVE_PATH) as archive:
        archive.extractall(directory)
    model_path = directory / link_kind / "model.lp"
    data_directory = model_path.with_name("new" if is_control else "stored")
    job = run_shunter("solve", model_path, "--data-dir", data_directory, "--threads", 1)
    assert job["objective"] == pytest.approx(0, abs=1e-6)
