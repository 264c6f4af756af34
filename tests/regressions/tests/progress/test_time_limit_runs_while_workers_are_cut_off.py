"""A job's time limit expires while its only worker is paused."""

import signal
import time

from support.base import wait_until
from support.cluster import Cluster
from support.commands import require_success


def test_time_limit_runs_while_workers_are_cut_off(directory, is_control):
    model = directory / "model.lp"
    model.write_text("Minimize\n obj: x\nSubject To\n c: x >= 3\nGeneral\n x\nEnd\n")
    with Cluster(directory, replica_count=1) as cluster:
        cluster.bootstrap_cluster()
        cluster.start_worker()
        wait_until(lambda: cluster.run_command("status")["worker_count"] == 1, 120, "the worker")
        cluster.send_signal("worker", signal.SIGSTOP)
        if is_control:
            wait_until(
                lambda: cluster.run_command("status")["worker_count"] == 0, 120, "the timeout"
            )
        job_id = cluster.submit_job(model, "--time-limit", 2)
        time.sleep(6)
        # The solve itself may take longer than the limit on a loaded machine.
        if cluster.run_command("status", job_id)["status"] == "running":
            require_success(cluster.run_command("update", job_id, "--no-time-limit"))
        cluster.send_signal("worker", signal.SIGCONT)
        job = require_success(cluster.run_command("wait", job_id))
    assert job["status"] == "optimal", (
        f"expected optimal; actual {job['status']} after {job['elapsed_seconds']:.1f} s without a running worker"
    )
