"""SIGTERM ends a local solve in the long LP of its first objective level."""

import json
import os
import subprocess

from support.base import get_binary, wait_until
from support.cpu_time import read_cpu_seconds, wait_within_cpu_limit
from support.progress import STOP_CPU_SECONDS
from support.sparse_lp import build_sparse_lp


def test_default_penalty_delays_stop(directory):
    (directory / "model.lp").write_text(build_sparse_lp())
    command = [get_binary(), "solve", "model.lp", "--relax-rows", "d*", "--data-dir", "state"]
    command += ["--threads", "2", "--json", "--quiet"]
    with subprocess.Popen(command, cwd=directory, stdout=subprocess.PIPE) as process:

        def has_exited():
            return os.waitid(os.P_PID, process.pid, os.WEXITED | os.WNOHANG | os.WNOWAIT)

        try:
            wait_until(lambda: read_cpu_seconds(process) > 2, 300, "the LP")
            process.terminate()
            assert wait_within_cpu_limit(has_exited, [process], STOP_CPU_SECONDS)
            job = json.load(process.stdout)
        finally:
            process.kill()
    assert job["status"] == "cancelled", job
    assert not job["levels"][0]["is_proven"]
