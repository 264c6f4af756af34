"""After three unrelated worker kills, workers that live for less than 8 times as long get no leaf."""

import time

from support.base import IS_CONTROL, require
from support.cpu_time import wait_within_cpu_limit
from support.models import write_grouped_knapsack
from support.process_cluster import Cluster

KILL_AFTER_SECONDS, LIFETIME_CPU_SECONDS, WORKER_COUNT = 3, 10, 3


def test_k20_short_lived_workers_never_get_leaf(directory):
    path = write_grouped_knapsack(directory / "model.txt", 14, 1200)
    with Cluster(directory) as cluster:
        cluster.bootstrap_replicas()
        require(
            "error" not in cluster.run_client("submit", path, "--format", "jooken"), "submit failed"
        )
        for _ in range(3):
            # The only thread is in the dynamic program, so the worker commits no node.
            worker = cluster.start_worker("--threads", 1)
            time.sleep(KILL_AFTER_SECONDS)
            worker.terminate() if IS_CONTROL else worker.kill()
            worker.wait(30)
        initial_count = cluster.run_client("status", 1)["node_count"]

        def has_progress():
            status = cluster.run_client("status", 1)
            return status["node_count"] > initial_count or status["status"] == "optimal"

        for _ in range(WORKER_COUNT):
            worker = cluster.start_worker("--threads", 2)
            if wait_within_cpu_limit(has_progress, [worker], LIFETIME_CPU_SECONDS):
                break
            # A batch scheduler ends each allocation with SIGTERM.
            worker.terminate()
            worker.wait(30)
        assert has_progress(), f"expected nodes; actual {cluster.run_client('status', 1)}"
