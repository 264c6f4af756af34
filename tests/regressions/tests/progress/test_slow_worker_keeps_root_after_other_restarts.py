"""Restart a healthy worker during the root of a job, while the only other worker's search gets no time.

--control stops the healthy worker before the job is submitted, so that it only joins late.
"""

import contextlib
import os
import signal
import sys
from pathlib import Path

from support.base import require, wait_until
from support.commands import run_shunter
from support.cpu_time import wait_within_cpu_limit
from support.up import UpCluster

TIMEOUT_SECONDS = 300
HEALTHY_CPU_SECONDS = 20
BUSY_LOOP = "import time\nend = time.time() + 1500\nwhile time.time() < end: pass"


def starve_search_threads(pid, core):
    """Returns whether the process has such a thread. Its event loop keeps sending heartbeats."""
    has_thread = False
    for path in Path(f"/proc/{pid}/task").glob("*/comm"):
        with contextlib.suppress(OSError):
            if path.read_text().startswith("search-"):
                os.sched_setscheduler(int(path.parent.name), os.SCHED_IDLE, os.sched_param(0))
                os.sched_setaffinity(int(path.parent.name), [core])
                has_thread = True
    return has_thread


def has_left_root(status):
    """The bound of the root can prove the optimum before any node."""
    return status["node_count"] > 0 or status["status"] == "optimal"


def test_slow_worker_keeps_root_after_other_restarts(directory, is_control):
    run_shunter(
        "generate",
        "rail",
        "--variables",
        3000,
        "--output",
        directory / "model.mps",
        timeout_seconds=30,
    )
    core = max(os.sched_getaffinity(0))
    with UpCluster(directory / "cluster", "--workers", 2, "--threads", 1) as cluster:
        busy = cluster.start_process("busy", [sys.executable, "-c", BUSY_LOOP])
        os.sched_setaffinity(busy.pid, [core])
        slow, healthy = (node for node in cluster.nodes if node["role"] == "worker")
        if is_control:
            os.kill(healthy["pid"], signal.SIGKILL)
        pids = [slow["pid"]] if is_control else [slow["pid"], healthy["pid"]]
        job_id = cluster.run_command("submit", directory / "model.mps")["job_id"]
        wait_until(
            lambda: sum(starve_search_threads(pid, core) for pid in pids) == len(pids),
            TIMEOUT_SECONDS,
            "the search threads",
            0.005,
        )
        phase = "root" if is_control else "racing"
        status = cluster.poll_status(
            job_id, lambda status: status["phase"] == phase, TIMEOUT_SECONDS
        )
        require(status["phase"] == phase, f"phase is {status['phase']}; expected {phase}")
        if not is_control:
            os.kill(healthy["pid"], signal.SIGKILL)
        cluster.poll_status(job_id, lambda status: status["worker_count"] == 1, TIMEOUT_SECONDS)
        cluster.start_process("worker", healthy["argv"], healthy["log_file"])
        assert wait_within_cpu_limit(
            lambda: has_left_root(cluster.run_command("status", job_id)),
            [cluster.processes["worker"]],
            HEALTHY_CPU_SECONDS,
        ), "expected nodes or the optimum once the healthy worker has its root"
