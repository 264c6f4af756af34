"""O7, O11: after a restore, a worker applies the memory shortage of a lost job to the small job
that reuses its id, and that job reaches its time limit without any search.

With --control, the worker is restarted with the restore.
"""

import shutil
import signal

import pytest

from support.base import SOURCE_DIRECTORY, describe_result, wait_until
from support.cluster import Cluster
from support.commands import require_success, run_shunter

WORKER_ARGUMENTS = ["worker", "--memory-limit", "80MiB"]


@pytest.mark.parametrize("joins_after_submit", [False, True])
def test_memory_shortage_blocks_other_job_after_restore(directory, is_control, joins_after_submit):
    large_path = directory / "large.mps"
    require_success(run_shunter("generate", "rail", "--variables", 300000, "--output", large_path))
    with Cluster(directory, replica_count=1) as cluster:
        cluster.bootstrap_cluster()
        cluster.stop_node(1)
        data_directory = cluster.get_data_directory(1)
        backup = shutil.copytree(data_directory, directory / "backup")
        cluster.start_coordinator(1)
        cluster.wait_until_healthy()
        cluster.start_worker(*WORKER_ARGUMENTS)
        job_id = cluster.submit_job(large_path)
        wait_until(
            lambda: "--memory-limit" in str(cluster.try_command("status", job_id)), 60, "a shortage"
        )

        cluster.stop_node(1)
        if joins_after_submit:
            cluster.send_signal("worker", signal.SIGSTOP)
        cluster.erase_disk(1)
        shutil.copytree(backup, data_directory)
        require_success(run_shunter("recover", "--data-dir", data_directory, "--restore"))
        cluster.start_coordinator(1)
        cluster.wait_until_healthy()
        if is_control:
            cluster.stop_node("worker")
            cluster.start_worker(*WORKER_ARGUMENTS)
        job_id = cluster.submit_job(SOURCE_DIRECTORY / "examples/crew.mps", "--time-limit", 15)
        cluster.send_signal("worker", signal.SIGCONT)
        job = cluster.try_command("wait", job_id)
        actual = job.get("status"), job.get("objective")
        assert actual[0] == "optimal", describe_result("optimal", actual)
