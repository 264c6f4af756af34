"""A local solve lost its audit log or its pool without a warning."""

import tarfile
from pathlib import Path

from support.audits import run_audit_checker
from support.base import require
from support.commands import require_success, run_process, run_shunter

ARCHIVE_PATH = Path(__file__).with_name("data") / "audited_solves.tar.xz"


def test_local_successor_drops_audit(directory):
    with tarfile.open(ARCHIVE_PATH) as archive:
        archive.extractall(directory)
    option, path = f"--data-dir={directory / 'cents'}", directory / "audit.jsonl"
    stored = require_success(run_shunter("recover", option))["jobs"][0]
    arguments = [directory / "cents.lp", option, "--threads", 1, "--seed", 77, "--name", "other"]
    job = require_success(run_shunter("solve", *arguments))
    require(job["job_id"] == "2", f"the job has no successor: {job}")
    for name in ("audit", "seed", "name"):
        assert job["options"][name] == stored["options"][name]
    require_success(run_shunter("audit", 1, option, "--output", path))
    assert run_audit_checker(path) == (0, "")


def test_temporary_solve_deletes_pool_silently(directory):
    path = directory / "model.lp"
    path.write_text("Minimize\n obj: x\nSubject To\n c: x >= 1\nGeneral\n x\nEnd\n")
    process = run_process("solve", path, "--pool-size", 5, temporary_directory=directory)
    assert "--data-dir" in process.stderr
