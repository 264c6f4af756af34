"""P1 to P3 for jobs of commit 6533434 whose models have rounded numbers.

That commit wrote each fixture with `solve NAME.lp --threads 1 --data-dir NAME --time-limit 0.2`.
"""

import shutil
from pathlib import Path

import pytest

from support.commands import require_success, run_shunter, try_shunter

DATA_DIRECTORY = Path(__file__).parent / "data/upgrade_discards_valid_rounded_solution"


def resume_fixture(directory, name, *options):
    """Returns the status before and after the solve."""
    if not (directory / name).exists():
        shutil.copytree(DATA_DIRECTORY / name, directory / name)
    before = require_success(run_shunter("recover", "--data-dir", directory / name))["jobs"][0]
    options = ["--threads", 1, "--data-dir", directory / name, *options]
    return before, try_shunter("solve", DATA_DIRECTORY / f"{name}.lp", *options)


@pytest.mark.parametrize("name", ["rounded_solution", "equivalent_side"])
def test_valid_solution_and_bound_stay(directory, name):
    for options in ["--time-limit", 0.02], ["--gap", 0.5]:
        before, after = resume_fixture(directory, name, *options)
        assert before["objective"] <= after["objective"] <= after["bound"] <= before["bound"]
    assert after["status"] == "gap_limit"
    assert "an earlier version ended as gap_limit" in str(after["warnings"])


def test_invalid_solution_stays_but_is_not_certified(directory):
    before, after = resume_fixture(directory, "invalid_solution", "--gap", 0.5)
    assert (after["status"], after["objective"]) == ("failed", before["objective"])


def test_job_with_misread_indicator_side_is_refused(directory):
    assert "read the file differently" in str(resume_fixture(directory, "indicator_side")[1])


def test_resumed_job_charges_only_the_violations_of_its_plan(directory):
    """That commit wrote this fixture with `--threads 3 --time-limit 0.05`."""
    model_path = directory / "week.mps"
    try_shunter("generate", "rail", "--variables", 1500, "--seed", 7, "--output", model_path)
    shutil.copytree(DATA_DIRECTORY / "excess_charges", directory / "job")
    options = ["--relax-rows", "power_*", "--time-limit", 0, "--data-dir", directory / "job"]
    job = require_success(run_shunter("solve", model_path, "--threads", 1, *options))
    # The stored objective is 18,950,086,607.
    assert job["objective"] <= 18_710_086_607
