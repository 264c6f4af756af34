"""After three unrelated worker kills, workers that live for less than 8 times as long get no leaf."""

import time

from support.base import IS_CONTROL, describe_result, require
from support.models import write_grouped_knapsack
from support.process_cluster import Cluster

KILL_AFTER_SECONDS, LIFETIME_SECONDS, WORKER_COUNT = 3, 10, 20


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
        for _ in range(WORKER_COUNT):
            # A batch scheduler ends each allocation with SIGTERM.
            worker = cluster.start_worker("--threads", 2)
            time.sleep(LIFETIME_SECONDS)
            status = cluster.run_client("status", 1)
            worker.terminate()
            worker.wait(30)
            if status["node_count"] > initial_count or status["status"] != "running":
                break
    node_count = status["node_count"] - initial_count
    is_broken = node_count == 0 and status["status"] == "running"
    actual = f"{status['status']}, {node_count} new nodes, waiting_reason {status['waiting_reason']}, thread_seconds {status['thread_seconds']}"
    assert not (is_broken), describe_result(
        f"progress from {WORKER_COUNT} healthy workers of {LIFETIME_SECONDS} s each", actual
    )
