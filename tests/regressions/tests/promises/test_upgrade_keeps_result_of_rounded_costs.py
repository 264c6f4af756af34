"""A3, A15: the upgrade withdraws a result of 0.3.0 that the rounding of a cost or of its lattice made wrong.

The archive has the models and the directories of local solves of 0.3.0. Never regenerate it.
"""

import tarfile
from pathlib import Path

import pytest

from support.commands import run_shunter

ARCHIVE_PATH = Path(__file__).with_name("data") / "upgrade_keeps_result_of_rounded_costs.tar.xz"
CASES = {
    "merged_costs_exclude_own_optimum": (["--cutoff=0.013333333"], "objective", 0.013333333),
    "merged_costs_lose_counted_points": (["--count", "--cutoff=0.00014"], "solution_count", 10),
    "cutoff_bound_skips_lattice_point": (["--cutoff=-1"], "bound", -1),
    "moved_penalty_absorbs_small_cost": ([], "objective", 0),
    "tie_of_shortest_decimals_changes_number": ([], "objective", 2.8),
    "huge_lattice_step_rounds_threshold": (
        ["--start=huge_lattice_step_rounds_threshold.sol"],
        "objective",
        6.4,
    ),
}


@pytest.mark.parametrize("name", CASES)
def test_upgrade_keeps_result_of_rounded_costs(directory, is_control, monkeypatch, name):
    options, field, expected = CASES[name]
    with tarfile.open(ARCHIVE_PATH) as archive:
        archive.extractall(directory)
    monkeypatch.chdir(directory)
    arguments = [f"{name}.lp", "--data-dir", "new" if is_control else name, "--threads", 1]
    job = run_shunter("solve", *arguments, *options)
    assert job[field] == pytest.approx(expected, abs=1e-6)
