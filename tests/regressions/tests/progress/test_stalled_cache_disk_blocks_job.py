"""A worker whose cache directory does not respond searches without it."""

import os
import shutil
from pathlib import Path

import pytest

from support.base import wait_until
from support.cluster import Cluster
from support.commands import require_success
from support.rail_jobs import generate_rail_model, wait_for_workers


def test_stalled_cache_disk_blocks_job(directory, is_control):
    with Cluster(directory, replica_count=1) as cluster:
        cluster.bootstrap_cluster()
        model_path = generate_rail_model(cluster, 5000)

        def has_solution(job_id):
            return wait_until(lambda: cluster.run_command("status", job_id)["objective"], 90)

        cluster.start_worker()
        job_id = cluster.submit_job(model_path)
        assert has_solution(job_id)
        require_success(cluster.run_command("cancel", job_id))
        cluster.stop_node("worker")
        # The read of a named pipe without a writer never returns.
        for path in [] if is_control else list((directory / "cache-worker").glob("*.blob")):
            path.unlink()
            os.mkfifo(path)
        cluster.start_worker()
        assert has_solution(cluster.submit_job(model_path))


@pytest.mark.skipif(not shutil.which("strace"), reason="needs strace")
def test_stalled_cache_write_blocks_job(directory):
    calls = "rename,renameat,renameat2"
    with Cluster(directory, replica_count=1) as cluster:
        cluster.bootstrap_cluster()
        worker = cluster.start_worker()
        wait_for_workers(cluster, 1)
        options = ["-e", f"trace={calls}", "-e", f"inject={calls}:delay_enter=300s"]
        cluster.start_process("strace", ["strace", "-f", "-qq", *options, "-p", worker.pid])
        status_path = Path(f"/proc/{worker.pid}/status")
        if not wait_until(lambda: "TracerPid:\t0\n" not in status_path.read_text(), 10):
            pytest.skip("needs the permission to trace a process")
        job_id = cluster.submit_job(generate_rail_model(cluster, 5000))
        assert wait_until(lambda: cluster.run_command("status", job_id)["objective"], 90)
