"""After three unrelated worker kills, workers that live for less than 8 times as long get no leaf."""

import time

from support.base import IS_CONTROL, require, wait_until
from support.cluster import Cluster
from support.cpu_time import read_cpu_seconds
from support.models import write_grouped_knapsack

KILL_AFTER_SECONDS, LIFETIME_SECONDS, MAX_WORKER_COUNT = 3, 10, 20
#: Three lifetimes on two threads. A loaded machine gets more workers, but never a longer uptime.
CPU_SECONDS = 60


def test_short_lived_workers_never_get_leaf(directory):
    path = write_grouped_knapsack(directory / "model.txt", 14, 1200)
    with Cluster(directory, 1, command_timeout_seconds=120) as cluster:
        cluster.bootstrap_cluster()
        require(
            "error" not in cluster.run_command("submit", path, "--format", "jooken"),
            "submit failed",
        )
        for _ in range(3):
            # The only thread is in the dynamic program, so the worker commits no node.
            worker = cluster.start_new_worker(thread_count=1)
            time.sleep(KILL_AFTER_SECONDS)
            worker.terminate() if IS_CONTROL else worker.kill()
            worker.wait(30)
        initial_count = cluster.run_command("status", 1)["node_count"]

        def has_progress():
            status = cluster.run_command("status", 1)
            return status["node_count"] > initial_count or status["status"] == "optimal"

        cpu_seconds = 0
        for _ in range(MAX_WORKER_COUNT):
            worker = cluster.start_new_worker(thread_count=2)
            wait_until(has_progress, LIFETIME_SECONDS, None, 0.2)
            cpu_seconds += read_cpu_seconds(worker)
            if has_progress() or cpu_seconds >= CPU_SECONDS:
                break
            # A batch scheduler ends each allocation with SIGTERM.
            worker.terminate()
            worker.wait(30)
        assert has_progress(), f"expected nodes; actual {cluster.run_command('status', 1)}"
