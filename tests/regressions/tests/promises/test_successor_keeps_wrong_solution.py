"""A31, P1: the successor of a job that was retired for its solution has the answer of a new job.

The archive has the models and the directories of local solves of 0.3.0. Never regenerate it.
"""

import tarfile
from pathlib import Path

import pytest

from support.commands import run_shunter

ARCHIVE_PATH = Path(__file__).with_name("data") / "successor_keeps_wrong_solution.tar.xz"


@pytest.mark.parametrize(
    ("name", "options", "optimum"),
    [
        ("greedy", [], 500.001),
        ("epoch", ["--relax-rows=limit=1000"], 298_880),
        ("large", ["--relax-rows=limit"], 39_298_150_502.95),
    ],
)
def test_successor_keeps_wrong_solution(directory, is_control, name, options, optimum):
    with tarfile.open(ARCHIVE_PATH) as archive:
        archive.extractall(directory)
    data_directory = directory / ("new" if is_control else name)
    arguments = [directory / f"{name}.lp", "--data-dir", data_directory, "--threads", 2, *options]
    job = run_shunter("solve", *arguments, timeout_seconds=300)
    assert job["status"] == "optimal", job["detail"]
    assert job["objective"] == pytest.approx(optimum, abs=2e-6, rel=1e-9)
