"""A worker exceeds a stated --memory-limit while it loads and presolves a model.

--control uses a limit that the job fits into.
"""

import pytest

from support.base import wait_until
from support.cluster import Cluster
from support.commands import run_shunter
from support.cpu_time import wait_within_cpu_limit
from support.memory import read_peak_memory_mib
from support.progress import start_job


def test_presolve_exceeds_memory_limit(directory, is_control):
    limit_mib = 2000 if is_control else 60
    path = directory / "model.mps"
    run_shunter("generate", "rail", "--variables", 200_000, "--output", path, timeout_seconds=120)
    with Cluster(directory, 1, command_timeout_seconds=120) as cluster:
        cluster.bootstrap_cluster()
        worker = cluster.start_new_worker("--memory-limit", f"{limit_mib}MiB", thread_count=1)
        cluster.run_command("submit", path)

        def has_left_presolve():
            return cluster.run_command("status", 1).get("phase") not in (None, "queued", "presolve")

        wait_until(has_left_presolve, 600, "the end of presolve", 0.5)
        peak_mib = read_peak_memory_mib(worker)
    assert peak_mib <= limit_mib, f"peak of {peak_mib} MiB with --memory-limit {limit_mib}MiB"


@pytest.mark.parametrize("thread_count, limit_mib", [(1, 60), (4, 100)])
def test_one_search_thread_exceeds_memory_limit(directory, is_control, thread_count, limit_mib):
    limit_mib = 2000 if is_control else limit_mib
    path = directory / "model.mps"
    run_shunter("generate", "rail", "--variables", 20_000, "--output", path, timeout_seconds=120)
    with start_job(
        directory, path, thread_count=thread_count, memory_limit=f"{limit_mib}MiB"
    ) as job:

        def get_log_after_leaving():
            # A restart resets the peak, but follows it by seconds.
            peak_mib = read_peak_memory_mib(job.worker)
            assert peak_mib <= limit_mib, (
                f"peak of {peak_mib} MiB with --memory-limit {limit_mib}MiB"
            )
            log = job.cluster.get_log_path("worker").read_text()
            return log.partition("leaving the job")[2]

        def has_ended_retry():
            log = get_log_after_leaving()
            has_retried = "leaving the job" in log or job.get_status()["status"] == "failed"
            return has_retried and "joined the leader" in log.rpartition("leaving the job")[2]

        has_ended = wait_within_cpu_limit(has_ended_retry, [job.worker], 120)
        assert has_ended or job.get_status()["gap"] is not None, "no shortage and no progress"
        get_log_after_leaving()
        assert job.worker.poll() is None
