"""After the cluster has grown, a minority returns with disks from before that, and forms the old cluster.

It grows from 1 to 3 replicas, and replica 1 returns with an old disk. With `is_from_three` it
grows from 3 to 5 while replica 3 is down; replica 1 returns with an old disk, and 2 with an empty one.
With --control, the old disk is from after the growth.
"""

import shutil
import signal
import time

import pytest

from support.base import wait_until
from support.cluster import Cluster
from support.commands import require_success, try_shunter


def copy_disk(cluster, target):
    cluster.stop_node(1)
    shutil.copytree(cluster.get_data_directory(1), target)
    cluster.start_coordinator(1)
    wait_until(lambda: cluster.api.fetch_path(1, "/readyz")[0] == 200, 20, "/readyz")


@pytest.mark.parametrize("is_from_three", [False, True])
def test_old_disk_of_grown_cluster_leads_alone(directory, is_control, is_from_three):
    old_ids, new_ids = ([1, 2, 3], [4, 5]) if is_from_three else ([1], [2, 3])
    with Cluster(directory, replica_count=len(old_ids)) as cluster:
        cluster.bootstrap_cluster()
        if not is_control:
            copy_disk(cluster, directory / "old-disk")
        if is_from_three:
            cluster.stop_node(3)
        for replica_id in new_ids:
            address = cluster.get_address(replica_id)
            cluster.start_coordinator(replica_id, "--advertise", address)
            require_success(
                cluster.run_command("replica", "add", "--id", replica_id, "--address", address)
            )
        if is_control:
            copy_disk(cluster, directory / "old-disk")
        cluster.start_worker()
        cluster.solve_named_job("acknowledged", 101)
        expected = cluster.list_jobs()

        # A power loss. A minority of the disks is old or empty, and the older machines boot first.
        for name in list(cluster.processes):
            cluster.stop_node(name, signal.SIGKILL)
        cluster.erase_disk(1)
        shutil.copytree(directory / "old-disk", cluster.get_data_directory(1))
        if is_from_three:
            cluster.erase_disk(2)
        for replica_id in old_ids:
            cluster.start_coordinator(replica_id)
        early_jobs = cluster.list_jobs()
        for replica_id in new_ids:
            cluster.start_coordinator(replica_id)
        time.sleep(4)
        final_jobs = cluster.list_jobs()
        for name in list(cluster.processes):
            cluster.stop_node(name)

        def read_jobs(index):
            return try_shunter("recover", "--data-dir", cluster.get_data_directory(index)).get(
                "jobs"
            )

        holder_ids = [index for index in old_ids + new_ids if read_jobs(index)]
        assert early_jobs in ("no_quorum", expected) and final_jobs == expected, (
            f"expected no_quorum and then {expected}, actual {early_jobs} with the replicas {old_ids}, "
            f"and {final_jobs} with all; the disks {holder_ids} hold the job"
        )
