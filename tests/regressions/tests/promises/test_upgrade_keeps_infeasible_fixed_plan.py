"""A37: no job of 0.3.0 stays `infeasible` if `check` accepts its fixed plan apart from a relaxed row.

The archive has the model, two plans and the directories of their local solves by 0.3.0. Never regenerate it. Both plans
violate the relaxed row. `plan.sol` also uses the tolerance of `check` in the row `pay`, and `control.sol` does not.
"""

import tarfile
from pathlib import Path

import pytest

from support.base import require
from support.commands import run_shunter

ARCHIVE_PATH = Path(__file__).with_name("data") / "upgrade_keeps_infeasible_fixed_plan.tar.xz"


def test_upgrade_keeps_infeasible_fixed_plan(directory, is_control):
    with tarfile.open(ARCHIVE_PATH) as archive:
        archive.extractall(directory)
    name = "control" if is_control else "plan"
    command = ["solve", directory / "model.lp", "--threads=1", "--relax-rows=limit=100"]
    command += ["--fix", directory / f"{name}.sol"]
    expected = run_shunter(*command)
    require(expected["status"] == "optimal", f"a new job is not optimal: {expected}")
    job = run_shunter(*command, "--data-dir", directory / name)
    assert (job["status"], job["objective"]) == ("optimal", pytest.approx(expected["objective"]))
