"""A3, A4: the upgrade withdraws a bound or a `cutoff` of 0.3.0 that passes a feasible point by a rounding error.

The archive has the models and the directories of local solves of 0.3.0. Never regenerate it.
With --control, the solve uses a new directory.
"""

import tarfile
from pathlib import Path

import pytest

from support.commands import run_shunter

ARCHIVE_PATH = Path(__file__).with_name("data") / "upgrade_keeps_bound_of_rounded_lattice.tar.xz"
# The options, the status, and the exact optimum.
CASES = {
    "small_cost_deviation_lifts_bound": ([], "optimal", 2.3857142857132856),
    "decimal_offset_passes_for_binary_fraction": (["--cutoff=-2.801"], "cutoff", -2.8),
    "moved_penalty_absorbs_objective_constant": (["--cutoff=-16.998"], "cutoff", -16.997),
    "completion_is_worse_than_presolved_bound": (["--cutoff=0"], "optimal", 0),
}


@pytest.mark.parametrize("name", CASES)
def test_upgrade_keeps_bound_of_rounded_lattice(directory, is_control, name):
    options, expected_status, optimum = CASES[name]
    with tarfile.open(ARCHIVE_PATH) as archive:
        archive.extractall(directory)
    arguments = ["--data-dir", directory / ("new" if is_control else name), "--threads", 1]
    job = run_shunter("solve", directory / f"{name}.lp", *arguments, *options)
    assert job["status"] == expected_status
    assert job["bound"] <= optimum
