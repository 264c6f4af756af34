"""U6: the export of a true result of an earlier version passes the checker after the upgrade.

Never regenerate the archive. Version 0.2.0 solved `rounded.lp`, and 0.3.0 solved `cents.lp` and `lattice.lp`.
"""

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
