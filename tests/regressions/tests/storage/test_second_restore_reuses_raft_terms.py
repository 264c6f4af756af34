"""After a second restore from one backup, a replica of the first restore replaces the new history.

With --control, there is no first restore, so the returning replica has the original history.
"""

import shutil
import signal

from support.cluster import Cluster


def restore_backup(cluster, backup, forced_id, replica_ids):
    for name in list(cluster.processes):
        cluster.stop_node(name, signal.SIGKILL)
    for replica_id in replica_ids:
        cluster.erase_disk(replica_id)
    shutil.copytree(backup, cluster.get_data_directory(forced_id))
    cluster.force_recovery(forced_id)
    for replica_id in replica_ids:
        cluster.start_coordinator(replica_id)
    print(f"the term after the restore is {cluster.wait_until_healthy(replica_ids)['term']}")
    cluster.start_worker()


def test_second_restore_reuses_raft_terms(directory, is_control):
    with Cluster(directory) as cluster:
        leader_id, backup = cluster.bootstrap_cluster()["leader_id"], directory / "backup"
        forced_id, returning_id = (index for index in cluster.replica_ids if index != leader_id)
        cluster.stop_node(forced_id)
        shutil.copytree(cluster.get_data_directory(forced_id), backup)
        cluster.start_coordinator(forced_id)
        cluster.start_worker()
        if not is_control:
            restore_backup(cluster, backup, forced_id, cluster.replica_ids)
        for index in range(1, 4):
            cluster.solve_named_job(f"discarded-{index}", 100 + index)

        # The machine of the returning replica is down, so its directory is not emptied.
        restore_backup(cluster, backup, forced_id, [leader_id, forced_id])
        cluster.solve_named_job("acknowledged", 202)
        expected = cluster.list_jobs()
        for name in list(cluster.processes):
            cluster.stop_node(name)
        for replica_id in cluster.replica_ids:
            cluster.start_coordinator(replica_id)
        actual = cluster.list_jobs()
        assert actual == expected, f"expected jobs {expected}, actual {actual}"
