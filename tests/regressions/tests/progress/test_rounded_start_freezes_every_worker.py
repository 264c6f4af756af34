"""A feasible start with 8 decimals blocks the event loop of each worker in turn.

--control rounds the start up instead of down, so that it violates no row.
`is_local` runs `shunter solve --time-limit 5` instead of a cluster.
"""

import os
import signal
import subprocess
import time

import pytest

from support.base import SetupError, describe_result, wait_until
from support.cluster import Cluster
from support.commands import require_success, run_shunter
from support.cpu_time import wait_within_cpu_limit
from support.models import write_covering_model_and_start

WORKER_COUNT = 3


def has_ended(process):
    """Leaves the process unreaped, so that its processor time stays readable."""
    return os.waitid(os.P_PID, process.pid, os.WEXITED | os.WNOHANG | os.WNOWAIT)


def has_exited(process, timeout_seconds):
    return bool(wait_until(lambda: process.poll() is not None, timeout_seconds))


def check_local_solve(cluster, model_path, start_path):
    command = [cluster.binary, "solve", model_path, "--start", start_path, "--threads", "2"]
    command += ["--time-limit", "5", "--data-dir", cluster.directory / "solve"]
    process = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    cluster.processes["solve"] = process
    expected = "the solve ends within 25 s of processor time on each thread"
    if wait_within_cpu_limit(lambda: has_ended(process), [process], 50):
        return True, expected, "it ended"
    process.send_signal(signal.SIGTERM)
    return False, expected, f"it runs on; ended within 10 s of SIGTERM: {has_exited(process, 10)}"


@pytest.fixture
def cluster(directory):
    with Cluster(directory, 1, command_timeout_seconds=150, request_timeout_seconds=12) as cluster:
        yield cluster


@pytest.mark.parametrize("is_local", [False, True])
def test_rounded_start_freezes_every_worker(cluster, is_control, is_local):
    model_path, start_path = write_covering_model_and_start(cluster.directory, is_control)
    if not require_success(run_shunter("check", model_path, start_path, timeout_seconds=150))[
        "feasible"
    ]:
        raise SetupError("`shunter check` refuses the start")
    if is_local:
        is_kept, expected, actual = check_local_solve(cluster, model_path, start_path)
        assert is_kept, describe_result(expected, actual)
        return
    cluster.bootstrap_cluster()
    cluster.api.wait_for_path("/readyz")
    for index in range(WORKER_COUNT):
        cluster.start_worker(f"worker-{index}", "--name", f"worker-{index}", thread_count=2)
    job_id = require_success(cluster.run_command("submit", model_path))["job_id"]

    def is_searching():
        job = cluster.api.get_job(1, job_id)
        return job["worker_count"] == WORKER_COUNT and job["phase"] != "presolve"

    wait_until(is_searching, 300, "the end of presolve")
    time.sleep(2)
    require_success(cluster.run_command("update", job_id, "--start", start_path))
    worker_counts = []
    for _ in range(16):
        time.sleep(1)
        worker_counts.append(cluster.api.get_job(1, job_id)["worker_count"])
    print(f"worker_count in each second after the update: {worker_counts}")
    require_success(cluster.run_command("cancel", job_id))
    small_id = cluster.api.submit_job(1, "small")
    wait_within_cpu_limit(
        lambda: cluster.api.get_job(1, small_id)["status"] == "optimal",
        cluster.list_workers(),
        10 * WORKER_COUNT,
    )
    status = cluster.api.get_job(1, small_id)["status"]
    for process in cluster.list_workers():
        process.send_signal(signal.SIGTERM)
    wait_until(lambda: all(process.poll() is not None for process in cluster.list_workers()), 8)
    exit_count = sum(process.poll() is not None for process in cluster.list_workers())
    description = "{} workers stay connected, the next job is {}, {} workers exit on SIGTERM"
    expected = (WORKER_COUNT, "optimal", WORKER_COUNT)
    actual = (min(worker_counts), status, exit_count)
    assert expected == actual, describe_result(
        description.format(*expected), description.format(*actual)
    )
