"""A15, A29: no job of 0.3.0 keeps the status `cutoff` if it rests on the hidden rounding error of a row.

The archive has the model and the directories of two local solves by 0.3.0. Never regenerate it. The optimum is 0, and
0.3.0 took 499 for it. So it ended as `cutoff` with `--cutoff 100`, and with a solution in the control, `--cutoff 600`.
"""

import tarfile
from pathlib import Path

from support.commands import run_shunter

ARCHIVE_PATH = Path(__file__).with_name("data") / "upgrade_keeps_cutoff_of_rounded_row.tar.xz"


def test_upgrade_keeps_cutoff_of_rounded_row(directory, is_control):
    with tarfile.open(ARCHIVE_PATH) as archive:
        archive.extractall(directory)
    cutoff = 600 if is_control else 100
    options = ["--threads=1", "--cutoff", cutoff, "--data-dir", directory / f"cutoff_{cutoff}"]
    job = run_shunter("solve", directory / "model.lp", *options)
    assert (job["status"], job["objective"]) == ("optimal", 0), job["bound"]
