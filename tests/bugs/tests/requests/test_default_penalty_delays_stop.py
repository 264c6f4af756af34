"""SIGTERM ends a local solve in the long LP of its first objective level."""

import os
import subprocess
from pathlib import Path

from support.base import get_binary, wait_until
from support.sparse_lp import build_sparse_lp


def read_cpu_seconds(process):
    fields = Path(f"/proc/{process.pid}/stat").read_text().rsplit(")", 1)[1].split()
    return int(fields[11]) / os.sysconf("SC_CLK_TCK")


def test_default_penalty_delays_stop(directory):
    (directory / "model.lp").write_text(build_sparse_lp())
    command = [get_binary(), "solve", "model.lp", "--relax-rows", "d*", "--data-dir", "state"]
    with subprocess.Popen(command, cwd=directory, stderr=subprocess.PIPE, text=True) as process:
        try:
            wait_until(lambda: read_cpu_seconds(process) > 0.5, 120, "the LP")
            process.terminate()
            _, message = process.communicate(timeout=300)
        finally:
            process.kill()
    assert "status cancelled" in message or "interrupted before the solve started" in message
