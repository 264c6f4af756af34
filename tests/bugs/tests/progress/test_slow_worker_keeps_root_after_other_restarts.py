"""Restart a healthy worker during the root of a job, while the only other worker gets 2% of a core.

--control stops the healthy worker before the job is submitted, so that it only joins late.
"""

import os
import signal
import threading
import time

from support.up_cluster import Cluster, run_json

OBSERVATION_SECONDS = 20


def throttle_process(pid, is_finished):
    """The pauses are far shorter than the heartbeat timeout."""
    while not is_finished.is_set():
        os.kill(pid, signal.SIGSTOP)
        time.sleep(0.3)
        os.kill(pid, signal.SIGCONT)
        time.sleep(0.006)


def test_slow_worker_keeps_root_after_other_restarts(directory, is_control):
    run_json(["generate", "rail", "--variables", 3000, "--output", directory / "model.mps"], 30)
    with Cluster(directory / "cluster", "--workers", 2, "--threads", 1) as cluster:
        slow, healthy = (node for node in cluster.nodes if node["role"] == "worker")
        if is_control:
            os.kill(healthy["pid"], signal.SIGKILL)
        job_id = cluster.run_command("submit", directory / "model.mps")["job_id"]
        cluster.wait_until(job_id, lambda status: status["bound"] is not None, 10)
        is_finished = threading.Event()
        throttle = threading.Thread(target=throttle_process, args=(slow["pid"], is_finished))
        throttle.start()
        try:
            time.sleep(0.3)
            assert cluster.run_command("status", job_id)["node_count"] == 0, (
                "the root was solved before the restart"
            )
            if not is_control:
                os.kill(healthy["pid"], signal.SIGKILL)
            started_at = time.time()
            cluster.start_process(healthy["argv"], healthy["log_file"])
            status = cluster.wait_until(
                job_id, lambda status: status["node_count"] > 0, OBSERVATION_SECONDS
            )
        finally:
            is_finished.set()
            throttle.join()
        seconds = time.time() - started_at
    assert status["node_count"] != 0, (
        f"expected nodes once the healthy worker has its root, actual {status['node_count']} nodes and {status['worker_count']} workers after {seconds:.0f} s"
    )
