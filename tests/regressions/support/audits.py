"""Exports a job and runs the audit checker on it."""

import subprocess
import sys
import tempfile
from pathlib import Path

from support.base import (
    SOURCE_DIRECTORY,
    SetupError,
)
from support.commands import require_success, run_shunter


def export_audit(directory, model_path, *options):
    """Solves locally with `--audit`, and returns the status and the path of the export."""
    data_directory = Path(tempfile.mkdtemp(dir=directory))
    arguments = ["--threads", 1, "--audit", "--data-dir", data_directory, *options]
    job = require_success(run_shunter("solve", model_path, *arguments))
    path = data_directory.with_suffix(".jsonl")
    require_success(run_shunter("audit", 1, "--data-dir", data_directory, "--output", path))
    return job, path


def run_audit_checker(path, *options):
    """Returns the exit code and the last line of stderr. This interpreter needs `highspy`."""
    checker = SOURCE_DIRECTORY / "tests/audit/check_audit.py"
    command = [sys.executable, "-B", checker, path, *map(str, options)]
    process = subprocess.run(command, capture_output=True, text=True, timeout=300)
    if "ModuleNotFoundError" in process.stderr:
        raise SetupError(process.stderr.splitlines()[-1])
    message = (process.stderr.splitlines() or [""])[-1]
    return process.returncode, message.removeprefix(f"{path}: ")


def assert_not_refuted(path):
    """For a model that HiGHS may not decide, so that the checker has nothing to confirm."""
    exit_code, message = run_audit_checker(path)
    assert (exit_code, message.partition(":")[0]) in [(0, ""), (3, "unconfirmed")], message
