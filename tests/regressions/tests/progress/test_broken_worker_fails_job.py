"""One worker that cannot start its search threads fails the job of healthy workers.

With --control, that worker has one thread.
"""

import json
import os
import subprocess

from support.base import SOURCE_DIRECTORY, get_binary, require_programs, wait_until
from support.cluster import Cluster
from support.commands import require_success, run_shunter

THREAD_COUNT = 256


def create_limit_command(directory):
    require_programs("cc")
    source, library = (
        SOURCE_DIRECTORY / "tests/regressions/support/thread_limit.c",
        directory / "limit.so",
    )
    subprocess.run(["cc", "-shared", "-fPIC", source, "-o", library], check=True)
    return ["env", f"LD_PRELOAD={library}"]


def generate_model(directory):
    path = directory / "rail.mps"
    require_success(run_shunter("generate", "rail", "--variables", 10000, "--output", path))
    return path


def start_broken_worker(cluster, thread_count=THREAD_COUNT):
    cluster.start_worker(
        "broken",
        "--name",
        'rack"7',
        thread_count=thread_count,
        prefix=create_limit_command(cluster.directory),
    )


def wait_for_failures(cluster, failure_count):
    def find_worker():
        workers = cluster.run_command("status")["failing_workers"]
        return next((entry for entry in workers if entry["failure_count"] >= failure_count), None)

    return wait_until(find_worker, 120, f"{failure_count} failures of a worker")


def test_broken_worker_fails_job(directory, is_control):
    with Cluster(directory, replica_count=1) as cluster:
        cluster.bootstrap_cluster()
        cluster.start_worker("healthy")
        wait_until(lambda: cluster.run_command("status")["worker_count"], 30, "a worker")
        job_id = cluster.submit_job(generate_model(directory))
        start_broken_worker(cluster, 1 if is_control else THREAD_COUNT)
        if not is_control:
            worker = wait_for_failures(cluster, 4)
            assert worker["name"] == 'rack"7' and "thread" in worker["reason"], worker
            assert 'workers{name="rack\\"7"} 1' in cluster.api.fetch_path(1, "/metrics")[1]
            assert "Worker rack&#34;7" in cluster.api.fetch_path(1, "/v1/dashboard")[1]
            task_directory = f"/proc/{cluster.processes['broken'].pid}/task"
            assert wait_until(lambda: len(os.listdir(task_directory)) < 24, 60), "leaked threads"
        wait_until(lambda: cluster.run_command("status", job_id)["bound"], 120, "a bound")
        assert cluster.run_command("status", job_id)["status"] == "running"


def test_job_of_a_broken_worker_resumes_beside_a_healthy_one(directory):
    with Cluster(directory, replica_count=1) as cluster:
        cluster.bootstrap_cluster()
        start_broken_worker(cluster)
        job_id = cluster.submit_job(generate_model(directory))
        job = cluster.try_command("wait", job_id, timeout_seconds=120)
        assert job["status"] == "failed" and "thread" in job["detail"], job
        cluster.start_worker("healthy")
        wait_until(lambda: cluster.run_command("status")["worker_count"] == 2, 30, "two workers")
        failure_count = wait_for_failures(cluster, 3)["failure_count"]
        require_success(cluster.run_command("resume", job_id))
        wait_for_failures(cluster, failure_count + 3)
        assert cluster.run_command("status", job_id)["status"] == "running"


def test_local_solve_without_threads_fails_with_the_cause(directory):
    command = [
        get_binary(),
        "solve",
        generate_model(directory),
        f"--threads={THREAD_COUNT}",
        "--json",
    ]
    job = json.loads(
        subprocess.run(
            [*create_limit_command(directory), *command], capture_output=True, timeout=120
        ).stdout
    )
    assert job["status"] == "failed" and "thread" in job["detail"], job
