"""A job that repeats an earlier one begins with that job's plan, also if the plan has used an `AbsTol`.

The archive has a finished local solve of 0.3.0 with three levels. Never regenerate it.
With --control, the new job has the time to reach its last level.
"""

import tarfile
from pathlib import Path

import pytest

from support.base import require
from support.commands import require_success, run_shunter
from support.level_jobs import MarketSplit, read_plan, write_levels
from support.solves import solve_model

ARCHIVE_PATH = Path(__file__).with_name("data") / "successor_replaces_plan_within_tolerance.tar.xz"


def test_successor_replaces_plan_within_tolerance(directory, is_control):
    with tarfile.open(ARCHIVE_PATH) as archive:
        archive.extractall(directory)
    options = ["--data-dir", directory / "finished", "--time-limit", 40 if is_control else 0]
    job = solve_model(directory, directory / "finished.lp", *options)
    require(job.get("job_id") == "2", job)
    assert job["objective"] == pytest.approx(550)
    assert [level["objective"] for level in job["levels"][:2]] == [0, 0]


def test_local_restart_replaces_plan_within_tolerance(directory, is_control):
    split, state, plan_path = MarketSplit("demand", 7, seed=1), directory / "state", directory / "p"
    objectives = {"uncovered": "skip", "cost": f"{split.total_slack} + 1000000 duty"}
    rows, names = [*split.format_rows(), "train: duty + skip = 1"], [*split.names, "duty", "skip"]
    path = write_levels(directory / "model.lp", objectives, rows, names, (), {"uncovered": 1})
    options = ["--data-dir", state, "--solution", plan_path]
    first = solve_model(directory, path, *options, "--gap", 1)
    require("skip" in read_plan(plan_path), first)
    # The presolve result of the last level.
    max(state.glob("blob-*"), key=lambda blob: blob.stat().st_mtime_ns).unlink()
    require_success(run_shunter("recover", "--data-dir", state, "--force"))
    job = solve_model(directory, path, *options, "--time-limit", 5 if is_control else 0)
    require(job.get("job_id") == "2", job)
    assert "skip" in read_plan(plan_path)
