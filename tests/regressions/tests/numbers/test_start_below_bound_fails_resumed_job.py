"""Give a job a start that needs the feasibility tolerance to beat the committed bound, when its worker has just started.

--control gives the same start to the worker that has proven the bound.
"""

import os
import signal

from support.commands import run_shunter
from support.models import write_rounded_model
from support.up import UpCluster


def test_start_below_bound_fails_resumed_job(directory, is_control):
    write_rounded_model(directory, seed=3, is_exact=False)
    objective = run_shunter(
        "check", directory / "model.lp", directory / "planted.sol", timeout_seconds=30
    )["objective"]
    with UpCluster(directory / "cluster", "--workers", 1, "--threads", 3) as cluster:
        job_id = cluster.run_command(
            "submit", directory / "model.lp", "--decomposition", directory / "model.dec"
        )["job_id"]
        # A valid bound never passes the start, which then has to be accepted.
        cluster.poll_status(job_id, lambda status: (status["bound"] or 0) > objective + 0.01, 10)
        worker = next(node for node in cluster.nodes if node["role"] == "worker")
        if not is_control:
            os.kill(worker["pid"], signal.SIGTERM)
            cluster.poll_status(job_id, lambda status: status["worker_count"] == 0, 10)
        cluster.run_command("update", job_id, "--start", directory / "planted.sol")
        if not is_control:
            cluster.start_process("worker", worker["argv"], worker["log_file"])
        cluster.poll_status(
            job_id, lambda status: status["status"] != "running" or status["worker_count"] > 0, 60
        )
        status = cluster.poll_status(job_id, lambda status: status["status"] != "running", 8)
    assert status["status"] != "failed" and status["objective"] is not None, (
        f"expected a job that goes on with the start, actual {status['status']}; "
        f"detail: {status['detail']}; start: {status['start']}"
    )
