"""A31: no job of 0.2.0 keeps an optimum or a count with a point that is a few ulps beyond its cutoff.

The archive has the models and the directories of local solves by 0.2.0. Never regenerate it.
"""

import tarfile
from pathlib import Path

import pytest

from support.commands import run_shunter

ARCHIVE_PATH = Path(__file__).with_name("data") / "upgrade_keeps_point_beyond_cutoff.tar.xz"


@pytest.mark.parametrize(
    ("name", "options", "expected"),
    [
        ("optimum_beyond", ["--cutoff", "1234567.8899999994"], ("2", "cutoff", None)),
        ("optimum_within", ["--cutoff", "1234567.89"], ("1", "optimal", None)),
        ("count_beyond", ["--cutoff", "64.99999999999997", "--count"], ("2", "counted", 1)),
        ("count_within", ["--cutoff", "65", "--count"], ("1", "counted", 3)),
        ("count_hidden", ["--cutoff", "64.99999999999997", "--count"], ("2", "counted", 1)),
    ],
)
def test_upgrade_keeps_point_beyond_cutoff(directory, name, options, expected):
    with tarfile.open(ARCHIVE_PATH) as archive:
        archive.extractall(directory)
    model = directory / f"{name.split('_')[0]}.lp"
    job = run_shunter("solve", model, "--data-dir", directory / name, "--threads", 1, *options)
    assert (job["job_id"], job["status"], job["solution_count"]) == expected
