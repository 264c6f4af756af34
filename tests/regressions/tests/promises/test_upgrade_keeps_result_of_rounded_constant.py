"""A3, A15: the upgrade withdraws a result that the rounded objective constant of 0.3.0 made wrong.

The archive has the models and the directories of local solves of 0.3.0. Never regenerate it.
"""

import tarfile
from pathlib import Path

import pytest

from support.commands import run_shunter

ARCHIVE_PATH = Path(__file__).with_name("data") / "upgrade_keeps_result_of_rounded_constant.tar.xz"


@pytest.mark.parametrize(
    ("name", "options", "optimum"),
    [
        ("cutoff", ["--cutoff=-0.1"], -0.1),
        ("penalty", ["--start=penalty.sol", "--change-penalty=7"], 48.1),
    ],
)
def test_upgrade_keeps_result_of_rounded_constant(
    directory, is_control, monkeypatch, name, options, optimum
):
    with tarfile.open(ARCHIVE_PATH) as archive:
        archive.extractall(directory)
    monkeypatch.chdir(directory)
    arguments = [f"{name}.lp", "--data-dir", "new" if is_control else name, "--threads", 1]
    job = run_shunter("solve", *arguments, *options)
    assert (job["status"], job["objective"]) == ("optimal", pytest.approx(optimum, abs=1e-6))
