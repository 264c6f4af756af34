"""A running job of 0.3.0 continues after the upgrade, also if a switch of its objective level is due.

The archive has a local solve of 0.3.0 that was killed between its two levels. Never regenerate it.
"""

import tarfile
from pathlib import Path

from support.commands import try_shunter

ARCHIVE_PATH = Path(__file__).with_name("data") / "upgrade_deadlocks_level_switch.tar.xz"


def test_upgrade_deadlocks_level_switch(directory, is_control):
    with tarfile.open(ARCHIVE_PATH) as archive:
        archive.extractall(directory)
    data_directory = directory / ("new" if is_control else "switch")
    arguments = [directory / "switch.lp", "--data-dir", data_directory, "--threads", 1]
    job = try_shunter("solve", *arguments, timeout_seconds=20)
    assert (job.get("status"), job.get("objective")) == ("optimal", 6), job
