"""A4: the upgrade withdraws an inexact lattice of 0.3.0 also if the incumbent is far from the bound.

The archive has the models and the directories of local solves of 0.3.0, which stopped at their time
limit with an incumbent that pays a penalty. Never regenerate it.
With --control, the solve uses a new directory.
"""

import tarfile
from pathlib import Path

import pytest

from support.commands import run_shunter

ARCHIVE_PATH = Path(__file__).with_name("data") / "upgrade_judges_lattice_at_poor_incumbent.tar.xz"
# The time limit in seconds, and the exact objective of a feasible point.
CASES = {"decimal_offset": (2, -2.8), "long_costs": (50, 2.3857142857132856)}


@pytest.mark.parametrize("name", CASES)
def test_upgrade_judges_lattice_at_poor_incumbent(directory, is_control, name):
    time_limit, feasible_objective = CASES[name]
    with tarfile.open(ARCHIVE_PATH) as archive:
        archive.extractall(directory)
    arguments = ["--data-dir", directory / ("new" if is_control else name), "--threads", 1]
    if name == "long_costs":
        arguments += ["--start", directory / "start.sol"]
    job = run_shunter("solve", directory / f"{name}.lp", *arguments, "--time-limit", time_limit)
    assert job["bound"] is None or job["bound"] <= feasible_objective
