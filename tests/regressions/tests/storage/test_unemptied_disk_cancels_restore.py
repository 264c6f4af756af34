"""O7: a disk that was not emptied replaces the backup, instead of adopting its history.

With --control, that disk's replica starts after the other two have a leader.
"""

import shutil

from support.base import describe_result, require, wait_until
from support.cluster import Cluster
from support.commands import require_success, run_shunter


def wait_for_replication(cluster):
    def is_replicated():
        replicas = cluster.wait_until_healthy()["replicas"]
        return all(replica["lag_entry_count"] == 0 for replica in replicas)

    wait_until(is_replicated, 20, "replicas without lag")


def create_backup_and_delete_job(cluster):
    """Returns the ids of the leader, the copied replica and the third one; then the backup's jobs."""
    emptied_id = cluster.bootstrap_cluster()["leader_id"]
    restored_id, kept_id = (index for index in cluster.replica_ids if index != emptied_id)
    cluster.start_worker()
    cluster.solve_named_job("in the backup", 101)
    backup_jobs = cluster.list_jobs()
    wait_for_replication(cluster)
    cluster.stop_node(restored_id)
    backup = shutil.copytree(cluster.get_data_directory(restored_id), cluster.directory / "backup")
    require(run_shunter("recover", "--data-dir", backup)["jobs"], "the backup has no job")
    cluster.start_coordinator(restored_id)
    require_success(cluster.run_command("delete", "1"))
    wait_for_replication(cluster)
    return emptied_id, restored_id, kept_id, backup_jobs


def stop_cluster_and_recover_backup(cluster, emptied_id, restored_id, option):
    for replica_id in cluster.replica_ids:
        cluster.stop_node(replica_id)
    cluster.erase_disk(emptied_id)
    cluster.erase_disk(restored_id)
    restored_directory = cluster.get_data_directory(restored_id)
    shutil.copytree(cluster.directory / "backup", restored_directory)
    require_success(run_shunter("recover", "--data-dir", restored_directory, option))


def check_restore(directory, is_control, option):
    with Cluster(directory) as cluster:
        emptied_id, restored_id, kept_id, expected = create_backup_and_delete_job(cluster)
        stop_cluster_and_recover_backup(cluster, emptied_id, restored_id, option)
        first_id, last_id = (restored_id, kept_id) if is_control else (kept_id, restored_id)
        for replica_id in emptied_id, first_id:
            cluster.start_coordinator(replica_id)
        path = "/readyz" if is_control else "/healthz"
        wait_until(lambda: cluster.api.fetch_path(first_id, path)[0] == 200, 30, path)
        cluster.start_coordinator(last_id)
        cluster.wait_until_healthy()
        actual = cluster.list_jobs()
        assert actual == expected, describe_result(expected, actual)


def test_unemptied_disk_cancels_restore(directory, is_control):
    check_restore(directory, is_control, "--restore")


def test_force_restores_a_backup_if_the_answering_disks_are_empty(directory):
    check_restore(directory, True, "--force")


def test_force_continues_from_the_most_recent_answering_log(directory):
    """R9. The empty replica starts last, so the majority of the override includes the recent log."""
    with Cluster(directory) as cluster:
        emptied_id, restored_id, kept_id, _ = create_backup_and_delete_job(cluster)
        cluster.solve_named_job("after the backup", 102)
        wait_for_replication(cluster)
        stop_cluster_and_recover_backup(cluster, emptied_id, restored_id, "--force")
        for replica_id in kept_id, restored_id:
            cluster.start_coordinator(replica_id)
        wait_until(lambda: cluster.api.fetch_path(restored_id, "/readyz")[0] == 200, 30, "/readyz")
        cluster.start_coordinator(emptied_id)
        cluster.wait_until_healthy()
        assert cluster.list_jobs() == [("2", "after the backup", 102)]
