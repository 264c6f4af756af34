"""A worker whose --memory-limit is below the minimum of a job exceeds it, and gives no error.

--control uses a limit that the job fits into.
"""

from support.base import wait_until
from support.exact_models import run_command
from support.models import SMALL_MODEL, write_grouped_knapsack
from support.process_cluster import Cluster, read_memory_bytes


def get_final_status(cluster):
    status = cluster.run_client("status", 1)
    return status if status.get("phase") == "finished" else None


def test_memory_limit_below_minimum_gives_no_error(directory, is_control):
    limit_mib = 1000 if is_control else 4
    path = write_grouped_knapsack(directory / "model.txt", 3, 100)
    with Cluster(directory) as cluster:
        cluster.bootstrap_replicas()
        worker = cluster.start_worker("--threads", 1, "--memory-limit", f"{limit_mib}MiB")
        cluster.run_client("submit", path, "--format", "jooken", "--time-limit", 5)
        wait_until(lambda: worker.poll() or get_final_status(cluster), 300, "an end")
        if worker.poll() is not None:
            assert "--memory-limit is" in (directory / "worker-1.log").read_text()
            return
        status = get_final_status(cluster)
        peak_mib = read_memory_bytes(worker) >> 20
    assert peak_mib <= 1.25 * limit_mib, (
        f"expected a peak resident size of {limit_mib} MiB at most, or an error that names "
        f"--memory-limit; actual {peak_mib} MiB and the status {status.get('status')}"
    )


def test_job_above_memory_limit_fails_by_name_and_keeps_its_worker(directory):
    path, small_path = directory / "model.mps", directory / "small.lp"
    run_command("generate", "rail", "--variables", 200_000, "--output", path)
    small_path.write_text(SMALL_MODEL)
    with Cluster(directory) as cluster:
        cluster.bootstrap_replicas()
        worker = cluster.start_worker("--threads", 2, "--memory-limit", "60MiB")
        cluster.run_client("submit", path, "--time-limit", 60)
        status = wait_until(lambda: get_final_status(cluster), 600, "the end of the job", 0.5)
        assert status["status"] == "failed" and "--memory-limit is 60 MiB" in status["detail"]
        wait_until(lambda: read_memory_bytes(worker, "VmRSS") < 60 << 20, 300, "free memory")
        assert cluster.run_client("solve", small_path)["status"] == "optimal"
        cluster.start_worker("--threads", 2)
        wait_until(lambda: cluster.run_client("status")["worker_count"] == 2, 60, "the worker")
        cluster.run_client("resume", 1, "--no-time-limit")
        wait_until(lambda: cluster.run_client("status", 1)["bound"] is not None, 600, "a bound")
