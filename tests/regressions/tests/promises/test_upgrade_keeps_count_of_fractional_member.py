"""The upgrade withdraws a count of 0.3.0 that excluded an SOS1 member fixed at 0.5.

The archive has the files and the directory of a local solve of 0.3.0. Never regenerate it.
With --control, the solve uses a new directory.
"""

import tarfile
from pathlib import Path

from support.commands import run_shunter

ARCHIVE_PATH = Path(__file__).with_name("data") / "upgrade_keeps_count_of_fractional_member.tar.xz"


def test_upgrade_keeps_count_of_fractional_member(directory, is_control):
    with tarfile.open(ARCHIVE_PATH) as archive:
        archive.extractall(directory)
    options = ["--count", "--fix", directory / "shares.sol", "--threads", 1]
    data_directory = directory / ("new" if is_control else "stored")
    job = run_shunter("solve", directory / "model.lp", *options, "--data-dir", data_directory)
    assert (job["status"], job["solution_count"]) == ("counted", 3)
