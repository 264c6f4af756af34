"""A worker whose copies of the best objective are too low fails, instead of rejecting all solutions."""

import os
import signal
import time

from support.base import require, wait_until
from support.cluster import Cluster
from support.cpu_time import wait_within_cpu_limit
from support.memory import replace_in_memory
from support.rail_jobs import generate_rail_model

FLIP_COUNT = 3


def test_k1_flipped_objective_stops_improvement(directory, is_control):
    with Cluster(directory, replica_count=1) as cluster:
        cluster.bootstrap_cluster()
        worker = cluster.start_worker(thread_count=2)
        job_id = cluster.submit_job(generate_rail_model(cluster, 20000))

        def get_objective():
            return cluster.run_command("status", job_id)["objective"]

        log_path, copy_count = cluster.get_log_path("worker"), 0
        wait_until(lambda: "received an incumbent" in log_path.read_text(), 120, "a solution", 0.01)
        # A flip has no effect on a worker that has not received the committed objective.
        for _ in range(FLIP_COUNT):
            worker.send_signal(signal.SIGSTOP)
            os.waitid(os.P_PID, worker.pid, os.WSTOPPED | os.WNOWAIT)
            time.sleep(0.2)
            objective = get_objective()
            # Halving changes only the exponent.
            replacement = objective if is_control else objective / 2
            copy_count += replace_in_memory(worker.pid, objective, replacement)
            worker.send_signal(signal.SIGCONT)
            time.sleep(0.1)
        require(copy_count, "the worker holds no copy of the objective")
        objective = get_objective()
        assert wait_within_cpu_limit(lambda: get_objective() < objective, [worker], 60)


def test_objective_flipped_during_loading_stops_improvement(directory, is_control):
    with Cluster(directory, replica_count=1) as cluster:
        cluster.bootstrap_cluster()
        cluster.start_worker()
        job_id = cluster.submit_job(generate_rail_model(cluster, 20000))

        def get_objective():
            return cluster.run_command("status", job_id)["objective"]

        wait_until(get_objective, 120, "a solution", 0.01)
        cluster.kill_node("worker")

        def flip_in_loading_worker():
            """Returns a worker that has received the job, but not begun its search."""
            name = f"loading-{time.monotonic_ns()}"
            worker, log_path = (
                cluster.start_worker(name, thread_count=2),
                cluster.get_log_path(name),
            )
            cache = directory / f"cache-{name}"
            wait_until(lambda: any(cache.glob("*.blob")), 60, "a download", 0.001)
            worker.send_signal(signal.SIGSTOP)
            os.waitid(os.P_PID, worker.pid, os.WSTOPPED | os.WNOWAIT)
            objective = get_objective()
            replacement = objective if is_control else objective / 2
            is_loading = "has the model" not in log_path.read_text()
            if is_loading and replace_in_memory(worker.pid, objective, replacement):
                worker.send_signal(signal.SIGCONT)
                return worker, objective
            cluster.kill_node(name)
            return None

        worker, objective = wait_until(flip_in_loading_worker, 120, "a stop during the loading")
        assert wait_within_cpu_limit(lambda: get_objective() < objective, [worker], 60)
