"""All replicas return with copies of their disks from before an acknowledged submit.

With --control, only replica 1 returns with its copy.
"""

import shutil
import signal

import pytest

from support.base import describe_result, require, wait_until
from support.command_cluster import Cluster


@pytest.mark.xfail(
    reason="A rollback of a majority of the disks is not detected", raises=AssertionError
)
def test_majority_rollback_loses_jobs(directory, is_control):
    with Cluster(directory) as cluster:
        cluster.bootstrap_cluster()
        for replica_id in cluster.replica_ids:
            cluster.stop_node(replica_id)
        for replica_id in cluster.replica_ids:
            shutil.copytree(
                cluster.get_data_directory(replica_id), directory / f"copy-{replica_id}"
            )
            cluster.start_coordinator(replica_id)
        cluster.wait_until_healthy()
        cluster.start_worker()
        cluster.solve_named_job("acknowledged", 101)
        expected = cluster.list_jobs()
        require("acknowledged" in str(expected), f"the job is not listed: {expected}")

        for name in list(cluster.processes):
            cluster.stop_node(name, signal.SIGKILL)
        for replica_id in [1] if is_control else cluster.replica_ids:
            cluster.erase_disk(replica_id)
            shutil.copytree(
                directory / f"copy-{replica_id}", cluster.get_data_directory(replica_id)
            )
        for replica_id in cluster.replica_ids:
            cluster.start_coordinator(replica_id)
        wait_until(cluster.get_healthy_status, 15)
        jobs = cluster.list_jobs()
        assert jobs in (expected, "no_quorum"), describe_result(f"{expected} or no_quorum", jobs)
