"""docs/operations/sizing.md: under `ulimit -v`, a worker runs at most one thread for each 128 MiB.

With --control, the workers are isolated.
"""

from support.base import require_programs, wait_until
from support.cluster import Cluster
from support.progress import count_search_threads
from support.rail_jobs import generate_rail_model, read_thread_names, wait_for_workers

WORKER_COUNT, THREAD_COUNT = 12, 4
MAX_THREAD_COUNT = 6
ADDRESS_LIMIT_BYTES = MAX_THREAD_COUNT * (128 << 20)


def test_lent_threads_exceed_address_limit(directory, is_control):
    require_programs("prlimit")
    prefix = ["prlimit", "--core=0", f"--as={ADDRESS_LIMIT_BYTES}"]
    arguments = ["--isolated"] if is_control else []
    names = [f"worker-{index}" for index in range(WORKER_COUNT)]
    with Cluster(directory, replica_count=1) as cluster:
        cluster.bootstrap_cluster()
        options = {"thread_count": THREAD_COUNT, "cache_name": "shared", "prefix": prefix}
        workers = [cluster.start_worker(name, *arguments, **options) for name in names]
        wait_for_workers(cluster, WORKER_COUNT)
        job_id = cluster.submit_job(generate_rail_model(cluster))

        def is_decided():
            for name, worker in zip(names, workers, strict=True):
                assert worker.poll() is None
                assert f"search-{MAX_THREAD_COUNT}" not in read_thread_names(worker).values()
                assert "failed to spawn" not in cluster.get_log_path(name).read_text()
            job = cluster.api.get_status(job_id)
            assert job["status"] != "failed", job["detail"]
            return any(map(count_search_threads, workers)) and job["bound"] is not None

        wait_until(is_decided, 300, "the first bound", 0.2)
