"""A true result with a change penalty of 1e12 is not refuted."""

import os
import subprocess
from pathlib import Path

import pytest

from auditcheck.export import AuditError, read_export
from auditcheck.main import Options, check_export

DATA_DIRECTORY = Path(__file__).parent / "data"


@pytest.mark.xfail(raises=AuditError, strict=True, reason="the presolved constant is 0.006 too low")
def test_large_change_penalty_is_not_refuted(tmp_path):
    model_path, start_path = (
        DATA_DIRECTORY / f"large_change_penalty.{end}" for end in ("lp", "sol")
    )
    options = "--change-penalty=1e12 --cutoff=1248.56 --audit --threads=1 --set=structure.*=off"
    for arguments in (
        ["solve", model_path, "--start", start_path, *options.split()],
        ["audit", "1", "--output=audit.jsonl"],
    ):
        command = [os.environ["SHUNTER_BINARY"], *arguments, "--data-dir=job", "--quiet"]
        subprocess.run(command, cwd=tmp_path, check=True)
    check_export(read_export(tmp_path / "audit.jsonl"), Options())
