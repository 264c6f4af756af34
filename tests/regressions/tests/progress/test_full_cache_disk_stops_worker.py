"""O3: a worker does not start if the disk of its cache is full, and never frees that disk.

A limit on the file size stands for the full disk.
"""

from support.base import require_programs, wait_until
from support.cluster import Cluster
from support.commands import require_success, run_shunter


def test_full_cache_disk_stops_worker(directory):
    require_programs("prlimit")
    model_path = directory / "model.mps"
    require_success(run_shunter("generate", "rail", "--variables", 5000, "--output", model_path))
    unused_path = directory / "cache-worker" / f"{64 * '0'}.blob"
    unused_path.parent.mkdir()
    unused_path.write_bytes(b"an earlier model")
    with Cluster(directory, replica_count=1) as cluster:
        cluster.bootstrap_cluster()
        worker = cluster.start_worker(prefix=["prlimit", "--fsize=0"])
        job_id = cluster.submit_job(model_path)

        def has_bound():
            assert worker.poll() is None, f"the worker exited with {worker.returncode}"
            return cluster.try_command("status", job_id).get("bound") is not None

        wait_until(has_bound, 120, "a bound")
        assert wait_until(lambda: not unused_path.exists(), 60), "the unused blob was not evicted"
