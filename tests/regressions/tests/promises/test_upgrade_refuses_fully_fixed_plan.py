"""The unchanged command of a job of 0.2.0 gets that job or its successor, also if `--fix` lists every variable.

The archive has the model, two fix files and the directories of their local solves by 0.2.0. Never regenerate it.
`partial.sol`, which is the control, leaves one variable free.
"""

import tarfile
from pathlib import Path

from support.commands import run_shunter

ARCHIVE_PATH = Path(__file__).with_name("data") / "upgrade_refuses_fully_fixed_plan.tar.xz"


def test_upgrade_refuses_fully_fixed_plan(directory, is_control):
    with tarfile.open(ARCHIVE_PATH) as archive:
        archive.extractall(directory)
    name = "partial" if is_control else "complete"
    options = ["--threads=1", "--fix", directory / f"{name}.sol", "--data-dir", directory / name]
    job = run_shunter("solve", directory / "model.lp", *options)
    assert (job.get("status"), job.get("objective")) == ("optimal", 477), job
