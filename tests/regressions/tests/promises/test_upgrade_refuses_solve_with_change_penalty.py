"""The same command resumes a solve of 0.2.0 with `--change-penalty` and decimal costs, as it does in 0.3.0.

The archive has the files and the directory of that local solve. Never regenerate it.
"""

import tarfile
from pathlib import Path

import pytest

from support.commands import run_shunter

ARCHIVE_PATH = Path(__file__).with_name("data") / "upgrade_refuses_solve_with_change_penalty.tar.xz"


def test_upgrade_refuses_solve_with_change_penalty(directory, is_control, monkeypatch):
    with tarfile.open(ARCHIVE_PATH) as archive:
        archive.extractall(directory)
    monkeypatch.chdir(directory)
    options = ["--start", "change.sol", "--change-penalty", 0.7, "--threads", 1]
    job = run_shunter(
        "solve", "change.lp", "--data-dir", "new" if is_control else "change", *options
    )
    assert (job.get("status"), job.get("objective")) == ("optimal", pytest.approx(30.9)), job


@pytest.mark.parametrize(
    ("file_name", "old_text", "new_text", "penalty"),
    [
        ("change.lp", "", "", 0.8),
        ("change.lp", "13.7", "13.8", 0.7),
        ("change.lp", ">= 3", ">= 2", 0.7),
        ("change.lp", "a <= 5", "a <= 6", 0.7),
        ("change.sol", "a 3", "a 4", 0.7),
    ],
)
def test_changed_input_is_refused(directory, monkeypatch, file_name, old_text, new_text, penalty):
    with tarfile.open(ARCHIVE_PATH) as archive:
        archive.extractall(directory)
    monkeypatch.chdir(directory)
    path = directory / file_name
    path.write_text(path.read_text().replace(old_text, new_text))
    options = ["--start", "change.sol", "--change-penalty", penalty, "--threads", 1]
    result = run_shunter("solve", "change.lp", "--data-dir", "change", *options)
    assert "holds the solve of a different model" in str(result)
