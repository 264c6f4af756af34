"""O6: `replica check-stop` counts no replica whose disk has filled since its start.

With --control, the replicas restart after the disk has filled.
"""

from support.base import fill_disk, rerun_in_mount_namespace, wait_until
from support.cluster import Cluster
from support.full_disks import mount_replica_disks, wait_for_reserves


def test_check_stop_misses_disk_that_filled_later(request, directory, is_control):
    if rerun_in_mount_namespace(request, directory):
        return
    with Cluster(directory) as cluster:
        mount_replica_disks(request, cluster, 32)
        full_id, stopped_id = {1, 2, 3} - {cluster.bootstrap_cluster()["leader_id"]}
        wait_for_reserves(cluster)
        fill_disk(cluster.get_data_directory(full_id))
        if is_control:
            for replica_id in cluster.replica_ids:
                cluster.stop_node(replica_id)
            for replica_id in cluster.replica_ids:
                cluster.start_coordinator(replica_id)
            cluster.wait_until_healthy()

        def is_stop_refused():
            result = cluster.run_command("replica", "check-stop", "--id", stopped_id)
            return result.get("error") == "conflict"

        assert wait_until(is_stop_refused, 5, interval_seconds=0.5)

        def list_full_ids():
            replicas = cluster.run_command("status")["replicas"]
            return [replica["id"] for replica in replicas if replica["is_disk_full"]]

        assert wait_until(list_full_ids, 20) == [full_id]
