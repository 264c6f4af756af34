"""docs/operations/sizing.md: a shared cache directory keeps the files of every running job."""

from support.base import require, wait_until
from support.cluster import Cluster
from support.commands import require_success
from support.rail_jobs import generate_rail_model

RETAINED_BLOB_COUNT = 16


def test_cache_evicts_running_job_of_other_process(directory, is_control):
    with Cluster(directory, replica_count=1) as cluster:
        cluster.bootstrap_cluster()

        def start_job(worker_name, seed):
            job_id = cluster.submit_job(
                generate_rail_model(cluster, 8000, seed), "--max-threads", 1
            )
            line, log_path = f"has the model job={job_id}", cluster.get_log_path(worker_name)
            wait_until(lambda: line in log_path.read_text(), 60, "the model")
            return job_id

        cluster.start_worker("first", cache_name="shared")
        job_id, cache = start_job("first", 1), directory / "cache-shared"
        model_paths = sorted(cache.glob("*.blob"), key=lambda path: path.stat().st_size)[-2:]
        require(len(model_paths) == 2, "the cache lacks the model or the presolved model")
        # These stand for the files of later jobs.
        for index in range(RETAINED_BLOB_COUNT):
            (cache / f"{index:064x}.blob").write_bytes(b"model")
        cluster.start_worker("second", cache_name="other" if is_control else "shared")
        require_success(cluster.run_command("cancel", start_job("second", 2)))
        require(cluster.run_command("status", job_id)["status"] == "running", "job 1 has ended")
        assert all(path.exists() for path in model_paths)
