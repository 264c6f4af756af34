"""A3, A5, A7: the upgrade withdraws a result of 0.3.0 whose big-M or slack bound excludes a feasible point.

The archive has the models and the directories of local solves of 0.3.0. Never regenerate it.
With --control, the solve uses a new directory.
"""

import tarfile
from pathlib import Path

import pytest

from support.commands import run_shunter

ARCHIVE_PATH = Path(__file__).with_name("data") / "upgrade_keeps_result_of_short_big_m.tar.xz"
# The options, a field of the status, and its expected value.
CASES = {
    "indicator": ([], "objective", 1800),
    "count": (["--count"], "solution_count", 12),
    "relaxed_row": (["--relax-rows=hours=20"], "objective", 1960),
    "needed_violation": (["--relax-rows=hours=20"], "objective", 1960),
}


@pytest.mark.parametrize("name", CASES)
def test_upgrade_keeps_result_of_short_big_m(directory, is_control, name):
    options, field, expected_value = CASES[name]
    with tarfile.open(ARCHIVE_PATH) as archive:
        archive.extractall(directory)
    arguments = ["--data-dir", directory / ("new" if is_control else name), "--threads", 1]
    arguments += ["--feasibility-tolerance", 0, *options]
    job = run_shunter("solve", directory / f"{name}.lp", *arguments)
    assert job[field] == pytest.approx(expected_value)
