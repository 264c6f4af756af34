"""A local solve names its temporary directory for a resume before any file in it is synced."""

import os
import subprocess

from support.base import require_programs
from support.commands import require_success, run_shunter


def test_resume_hint_before_sync(directory):
    require_programs("strace")
    model, trace = directory / "model.mps", directory / "trace"
    require_success(run_shunter("generate", "rail", "--variables", 20000, "--output", model))
    command = ["strace", "-f", "-qq", "-y", "-o", trace, "-e", "trace=fsync,fdatasync,write"]
    command += [os.environ["SHUNTER_BINARY"], "solve", model, "--threads", "1", "--time-limit", "3"]
    environment = os.environ | {"TMPDIR": str(directory)}
    subprocess.run(command, env=environment, capture_output=True, timeout=300, check=False)
    before_hint, hint, _ = trace.read_text().partition("To resume")
    assert hint, "the solve printed no hint"
    assert any("sync(" in line and "log>" in line for line in before_hint.splitlines())
