"""SIGKILL to 9 of 12 workers, oldest first and 10 ms apart, during presolve must not fail the job."""

import subprocess
import time

import pytest

from support.base import SetupError
from support.cluster import Cluster
from support.commands import require_success
from support.cpu_time import wait_within_cpu_limit

WORKER_COUNT, KILLED_COUNT = 12, 9


@pytest.fixture
def cluster(directory):
    with Cluster(directory, command_timeout_seconds=90) as cluster:
        cluster.bootstrap_cluster()
        yield cluster


def test_killed_workers_fail_healthy_job(cluster, is_control):
    model = cluster.directory / "rail.mps"
    subprocess.run(
        [
            cluster.binary,
            "generate",
            "rail",
            "--variables",
            "60000",
            "--seed",
            "1",
            "--output",
            model,
        ],
        check=True,
        capture_output=True,
    )
    workers = cluster.start_workers(WORKER_COUNT)
    time.sleep(3)
    for _ in range(10):
        job_id = require_success(cluster.run_command("submit", model))["job_id"]
        if (phase := cluster.api.get_status(job_id)["phase"]) == "presolve":
            break
        require_success(cluster.run_command("cancel", job_id))
    else:
        raise SetupError(f"phase is {phase}; expected presolve")
    # The control kills as many workers at the same rate, but the newest first.
    for worker in (workers[::-1] if is_control else workers)[:KILLED_COUNT]:
        worker.kill()
        worker.wait()
        time.sleep(0.01)
    assert wait_within_cpu_limit(
        lambda: cluster.api.get_status(job_id)["phase"] != "presolve",
        [worker for worker in workers if worker.poll() is None],
        50,
    ), "expected the end of presolve"
    status = cluster.api.get_status(job_id)
    assert status["status"] != "failed", (
        f"expected: the job continues on the {WORKER_COUNT - KILLED_COUNT} remaining workers; actual: status "
        f"{status['status']}, detail {status['detail']!r}, worker_count {status['worker_count']}"
    )
