"""O7, R13: one corrupt blob on the only copy of a data directory hides the other jobs from `recover`,
and the override then discards them.

With --control, no blob is corrupt.
"""

import pytest

from support.base import describe_result, wait_until
from support.cluster import Cluster
from support.commands import require_success, try_shunter


def corrupt_model(cluster, job):
    path = cluster.get_data_directory(1) / f"blob-{job['model']['hash']}"
    path.write_bytes(path.read_bytes()[:-1])


def take_snapshot(cluster):
    """A `delete` causes a snapshot, which replaces the log file."""
    cluster.solve_named_job("deleted", 103)
    path = cluster.get_data_directory(1) / "log"
    inode = path.stat().st_ino
    require_success(cluster.run_command("delete", "3"))
    wait_until(lambda: path.stat().st_ino != inode, 60, "a snapshot")


@pytest.mark.parametrize("has_snapshot", [False, True])
def test_corrupt_blob_discards_other_jobs(directory, is_control, has_snapshot):
    with Cluster(directory, replica_count=1) as cluster:
        cluster.bootstrap_cluster()
        cluster.start_worker()
        cluster.solve_named_job("last week", 101)
        cluster.solve_named_job("this week", 102)
        expected, first_job = cluster.list_jobs(), cluster.try_command("status", "1")
        if has_snapshot:
            take_snapshot(cluster)
        cluster.stop_node(1)
        if not is_control:
            corrupt_model(cluster, first_job)

        arguments = ["--data-dir", cluster.get_data_directory(1), "--solution", directory / "a.sol"]
        result = try_shunter("recover", *arguments)
        assert result.get("objective") == 102, describe_result("the solution of job 2", result)

        cluster.force_recovery(1)
        for _ in range(2):
            cluster.start_coordinator(1)
            cluster.wait_until_healthy()
            assert cluster.list_jobs() == expected
            result = cluster.try_command("solution", "2", "--solution", directory / "b.sol")
            assert result.get("objective") == 102, result
            cluster.stop_node(1)


def test_job_with_a_lost_blob_does_not_block_the_queue(directory):
    path = directory / "model.lp"
    path.write_text("Minimize\n obj: x\nSubject To\n c: x >= 1\nGeneral\n x\nEnd\n")
    with Cluster(directory, replica_count=1) as cluster:
        cluster.bootstrap_cluster()
        job = require_success(cluster.run_command("submit", path))
        cluster.stop_node(1)
        corrupt_model(cluster, job)
        cluster.force_recovery(1)
        cluster.start_coordinator(1)
        cluster.wait_until_healthy()
        cluster.start_worker()
        result = cluster.try_command("wait", "1")
        assert result.get("status") == "failed" and "intact copy" in str(result), result
        assert cluster.run_command("wait", cluster.submit_job(path))["objective"] == 1
