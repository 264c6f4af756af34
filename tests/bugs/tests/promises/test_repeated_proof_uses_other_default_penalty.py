"""P2, J8: the repeated proof derives a larger default penalty, and refutes a correct job of 6533434.

That version stored the plan of least violation at the penalty 1e6.
With --control, the job is a new one with that penalty stated.
"""

import shutil
from pathlib import Path

import pytest

from support.commands import try_shunter

DATA_DIRECTORY = Path(__file__).parent / "data/repeated_proof_uses_other_default_penalty"


@pytest.mark.parametrize(
    ("name", "options"), [("finished_job", []), ("finished_cutoff_job", ["--cutoff", "2e7"])]
)
def test_repeated_proof_uses_other_default_penalty(directory, is_control, name, options):
    if not is_control:
        shutil.copytree(DATA_DIRECTORY / name, directory / "job")
    options = [*options, "--relax-rows", "demand=1e6" if is_control else "demand"]
    options += ["--threads", 1, "--data-dir", directory / "job"]
    for _ in range(2):
        job = try_shunter("solve", DATA_DIRECTORY / "model.lp", *options)
        expected = ("1", "optimal", pytest.approx(5_000_005))
        assert (job["job_id"], job["status"], job["objective"]) == expected
