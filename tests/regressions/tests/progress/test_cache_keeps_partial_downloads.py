"""A worker that is killed while it writes a model to its cache leaves a file that is never evicted.

With --control, the worker is killed after the write.
"""

import signal

from support.base import SetupError, wait_until
from support.cluster import Cluster
from support.commands import require_success, run_shunter


def list_partial_files(cache):
    paths = [path for path in cache.glob("*") if path.suffix != ".blob" and path.name != "cache-id"]
    try:
        return [path.name for path in paths if path.stat().st_size > 1000]
    except FileNotFoundError:
        return []


def test_cache_keeps_partial_downloads(directory, is_control):
    model, cache = directory / "model.mps", directory / "cache-worker"
    require_success(run_shunter("generate", "rail", "--variables", 100000, "--output", model))
    with Cluster(directory, replica_count=1) as cluster:
        cluster.bootstrap_cluster()
        job_id = cluster.submit_job(model)
        for _ in range(100):
            for path in cache.glob("*.blob"):
                path.unlink()
            cluster.start_worker()

            def is_due():
                return list(cache.glob("*.blob")) or (not is_control and list_partial_files(cache))

            wait_until(is_due, 120, "the download", 0)
            cluster.stop_node("worker", signal.SIGKILL)
            if is_control or list_partial_files(cache):
                break
        else:
            raise SetupError("none of 100 kills happened during a write")
        require_success(cluster.run_command("cancel", job_id))
        cluster.start_worker()
        for seed in range(20):
            arguments = ["--seed", seed, "--rows", 100, "--columns", 3000, "--output", model]
            require_success(run_shunter("generate", "set-cover", *arguments))
            require_success(cluster.run_command("solve", model, "--time-limit", 0.2))
        cluster.stop_node("worker")
        sizes = [(cache / name).stat().st_size for name in list_partial_files(cache)]
        assert not sizes, (
            f"expected no partial file after a restart and 20 jobs, actual sizes {sizes}"
        )
