"""A3, A4: the upgrade withdraws a lattice of 0.3.0 that follows from a fixing at an infeasible point.

The archive has the model and the directories of local solves of 0.3.0. Never regenerate it.
With --control, the solve uses a new directory.
"""

import tarfile
from pathlib import Path

import pytest

from support.commands import run_shunter

ARCHIVE_PATH = Path(__file__).with_name("data") / "upgrade_keeps_lattice_of_refused_fixing.tar.xz"


@pytest.mark.parametrize("name", ["cutoff", "start", "stopped"])
def test_upgrade_keeps_lattice_of_refused_fixing(directory, is_control, name):
    with tarfile.open(ARCHIVE_PATH) as archive:
        archive.extractall(directory)
    options = {
        "cutoff": ["--cutoff", 46200],
        "start": ["--start", directory / "start.sol"],
        "stopped": ["--time-limit", 50],
    }[name]
    arguments = ["--data-dir", directory / ("new" if is_control else name), "--threads", 1]
    arguments += ["--feasibility-tolerance", 0, *options]
    job = run_shunter("solve", directory / "model.lp", *arguments)
    assert (job["status"], job["objective"]) == ("optimal", 46156)
