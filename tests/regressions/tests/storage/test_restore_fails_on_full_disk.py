"""A replica whose disk has filled can be restored or overridden in place, and can then delete a job.

With --control, the disk has space.
"""

import pytest

from support.base import fill_disk, rerun_in_mount_namespace
from support.cluster import Cluster
from support.commands import require_success, run_shunter
from support.full_disks import mount_replica_disks, wait_for_reserves
from support.models import SMALL_MODEL


@pytest.mark.parametrize("option", ["--restore", "--force"])
def test_restore_fails_on_full_disk(request, directory, is_control, option):
    if rerun_in_mount_namespace(request, directory):
        return
    with Cluster(directory) as cluster:
        mount_replica_disks(request, cluster, 16)
        cluster.bootstrap_cluster()
        job_id = cluster.submit_job(cluster.write_file("model.lp", SMALL_MODEL))
        require_success(cluster.run_command("cancel", job_id))
        wait_for_reserves(cluster)
        for replica_id in cluster.replica_ids:
            cluster.stop_node(replica_id)
            if not is_control:
                fill_disk(cluster.get_data_directory(replica_id))
        recovery = run_shunter("recover", "--data-dir", cluster.get_data_directory(1), option)
        assert recovery.get("forced"), recovery
        for replica_id in [1, 2]:
            cluster.start_coordinator(replica_id)
        cluster.api.find_leader([1, 2])
        assert cluster.run_command("delete", job_id).get("error") is None
