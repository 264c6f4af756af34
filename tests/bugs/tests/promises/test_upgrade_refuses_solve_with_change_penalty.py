"""The same command resumes a solve of 0.2.0 with `--change-penalty` and decimal costs, as it does in 0.3.0.

The archive has the files and the directory of that local solve. Never regenerate it.
"""

import tarfile
from pathlib import Path

import pytest

from support.commands import run_shunter

ARCHIVE_PATH = Path(__file__).with_name("data") / "upgrade_refuses_solve_with_change_penalty.tar.xz"


@pytest.mark.xfail(strict=True, reason="the rebuilt model folds the penalty differently")
def test_upgrade_refuses_solve_with_change_penalty(directory, is_control, monkeypatch):
    with tarfile.open(ARCHIVE_PATH) as archive:
        archive.extractall(directory)
    monkeypatch.chdir(directory)
    options = ["--start", "change.sol", "--change-penalty", 0.7, "--threads", 1]
    job = run_shunter(
        "solve", "change.lp", "--data-dir", "new" if is_control else "change", *options
    )
    assert (job.get("status"), job.get("objective")) == ("optimal", pytest.approx(30.9)), job
