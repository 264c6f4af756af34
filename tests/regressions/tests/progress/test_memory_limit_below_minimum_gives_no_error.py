"""A worker whose --memory-limit is below the minimum of a job exceeds it, and gives no error.

--control uses a limit that the job fits into.
"""

from support.base import wait_until
from support.cluster import Cluster
from support.commands import run_shunter
from support.memory import read_memory_mib, read_peak_memory_mib
from support.models import SMALL_MODEL, write_grouped_knapsack


def get_final_status(cluster):
    status = cluster.run_command("status", 1)
    return status if status.get("phase") == "finished" else None


def test_memory_limit_below_minimum_gives_no_error(directory, is_control):
    limit_mib = 1000 if is_control else 4
    path = write_grouped_knapsack(directory / "model.txt", 3, 100)
    with Cluster(directory, 1, command_timeout_seconds=120) as cluster:
        cluster.bootstrap_cluster()
        worker = cluster.start_new_worker("--memory-limit", f"{limit_mib}MiB", thread_count=1)
        cluster.run_command("submit", path, "--format", "jooken", "--time-limit", 5)
        wait_until(lambda: worker.poll() or get_final_status(cluster), 300, "an end")
        if worker.poll() is not None:
            assert "--memory-limit is" in cluster.get_log_path("worker-1").read_text()
            return
        status = get_final_status(cluster)
        peak_mib = read_peak_memory_mib(worker)
    assert peak_mib <= 1.25 * limit_mib, (
        f"expected a peak resident size of {limit_mib} MiB at most, or an error that names "
        f"--memory-limit; actual {peak_mib} MiB and the status {status.get('status')}"
    )


def test_job_above_memory_limit_fails_by_name_and_keeps_its_worker(directory):
    path, small_path = directory / "model.mps", directory / "small.lp"
    run_shunter("generate", "rail", "--variables", 200_000, "--output", path, timeout_seconds=120)
    small_path.write_text(SMALL_MODEL)
    with Cluster(directory, 1, command_timeout_seconds=120) as cluster:
        cluster.bootstrap_cluster()
        worker = cluster.start_new_worker("--memory-limit", "60MiB", thread_count=2)
        cluster.run_command("submit", path, "--time-limit", 60)
        status = wait_until(lambda: get_final_status(cluster), 600, "the end of the job", 0.5)
        assert status["status"] == "failed" and "--memory-limit is 60 MiB" in status["detail"]
        wait_until(lambda: read_memory_mib(worker) < 60, 300, "free memory")
        assert cluster.run_command("solve", small_path)["status"] == "optimal"
        cluster.start_new_worker(thread_count=2)
        wait_until(lambda: cluster.run_command("status")["worker_count"] == 2, 60, "the worker")
        cluster.run_command("resume", 1, "--no-time-limit")
        wait_until(lambda: cluster.run_command("status", 1)["bound"] is not None, 600, "a bound")
