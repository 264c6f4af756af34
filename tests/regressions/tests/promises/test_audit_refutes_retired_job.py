"""U6: the export of a true result of an earlier version passes the checker after the upgrade.

Never regenerate the archives. Version 0.2.0 solved `rounded.lp`, and 0.3.0 solved `cents.lp` and `lattice.lp`.
In `stopped_lattice`, its time limit ended `lattice.lp` between the proof of the first level and the switch.
"""

import json
import tarfile
from pathlib import Path

import pytest

from support.audits import run_audit_checker
from support.base import require
from support.commands import require_success, run_shunter


@pytest.mark.parametrize("name", ["rounded", "cents", "lattice"])
def test_audit_refutes_retired_job(directory, name):
    with tarfile.open(Path(__file__).with_name("data") / "audited_solves.tar.xz") as archive:
        archive.extractall(directory)
    path, option = directory / "audit.jsonl", f"--data-dir={directory / name}"
    job = require_success(run_shunter("recover", option))["jobs"][0]
    require_success(run_shunter("audit", 1, option, "--output", path))
    assert run_audit_checker(path, "--strict") == (0, "")
    require(job["status"] == "unverified", job)


def test_audit_refutes_stopped_level_proven_by_lattice(directory):
    with tarfile.open(Path(__file__).with_name("data") / "stopped_lattice.tar.xz") as archive:
        archive.extractall(directory)
    path, option = directory / "audit.jsonl", f"--data-dir={directory / 'stopped_lattice'}"
    require_success(run_shunter("audit", 1, option, "--output", path))
    level = json.loads(path.read_text().splitlines()[0])["job"]["levels"][0]
    require(level["is_proven"] and level["is_current"], level)
    assert run_audit_checker(path, "--strict") == (0, "")
