"""clients/python/README.md: a local solve stops, and keeps its solution, if its Python process is killed.

With --control, Python gets SIGINT.
"""

import contextlib
import os
import signal
import subprocess
import sys
from pathlib import Path

import pytest

from support.base import SOURCE_DIRECTORY, wait_until
from support.commands import require_success, run_shunter
from support.level_jobs import MarketSplit
from support.models import write_lp

#: The solver's log goes through a pipe to `log_file`, or else to the inherited stderr.
SCRIPT = """
import signal, sys, shunter
signal.signal(signal.SIGINT, signal.default_int_handler)
shunter.solve("model.lp", threads=1, data_dir="data", log_file=sys.argv[1] or None)
"""
#: Only a solver that does not stop reaches this timeout.
STOP_TIMEOUT_SECONDS = 120


def has_exited(process_id):
    """An orphan stays a zombie in a container whose first process reaps no children."""
    try:
        status = Path(f"/proc/{process_id}/status").read_text()
    except OSError:
        return True
    return "State:\tZ" in status and "Threads:\t1\n" in status


@pytest.mark.parametrize(
    "stop_signal, log_name", [(signal.SIGKILL, ""), (signal.SIGTERM, "solver.log")]
)
def test_killed_python_leaves_solver_running(directory, is_control, stop_signal, log_name):
    split = MarketSplit("demand", 8, seed=1)
    write_lp(directory / "model.lp", split.slack_names, split.format_rows(), split.names)
    source_path = SOURCE_DIRECTORY / "clients/python/src"
    environment = {**os.environ, "PYTHONPATH": str(source_path), "TMPDIR": str(directory)}
    command = [sys.executable, "-c", SCRIPT, log_name]
    options = {"cwd": directory, "env": environment, "process_group": 0}
    with subprocess.Popen(command, **options) as python:
        try:
            wait_until(lambda: list(directory.glob("shunter-*/best.sol")), 300, "a solution")
            solver_id = int(Path(f"/proc/{python.pid}/task/{python.pid}/children").read_text())
            python.send_signal(signal.SIGINT if is_control else stop_signal)
            has_stopped = wait_until(lambda: has_exited(solver_id), STOP_TIMEOUT_SECONDS)
        finally:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(python.pid, signal.SIGKILL)
    assert has_stopped, "the solver outlives its Python process"
    (job,) = require_success(run_shunter("recover", "--data-dir", directory / "data"))["jobs"]
    assert job["status"] == "cancelled" and job["objective"] is not None
