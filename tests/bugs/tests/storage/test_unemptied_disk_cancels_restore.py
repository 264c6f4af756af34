"""O7: a disk that was not emptied replaces the backup, instead of adopting its history.

With --control, that disk's replica starts after the other two have a leader.
"""

import shutil

import pytest

from support.base import describe_result, require, wait_until
from support.cluster import Cluster
from support.commands import require_success, run_shunter


def wait_for_replication(cluster):
    def is_replicated():
        replicas = cluster.wait_until_healthy()["replicas"]
        return all(replica["lag_entry_count"] == 0 for replica in replicas)

    wait_until(is_replicated, 20, "replicas without lag")


def check_restore(directory, is_control, option):
    with Cluster(directory) as cluster:
        emptied_id = cluster.bootstrap_cluster()["leader_id"]
        restored_id, kept_id = (index for index in cluster.replica_ids if index != emptied_id)
        cluster.start_worker()
        cluster.solve_named_job("in the backup", 101)
        expected = cluster.list_jobs()
        wait_for_replication(cluster)
        cluster.stop_node(restored_id)
        backup = shutil.copytree(cluster.get_data_directory(restored_id), directory / "backup")
        require(run_shunter("recover", "--data-dir", backup)["jobs"], "the backup has no job")
        cluster.start_coordinator(restored_id)
        require_success(cluster.run_command("delete", "1"))
        wait_for_replication(cluster)

        for replica_id in cluster.replica_ids:
            cluster.stop_node(replica_id)
        cluster.erase_disk(emptied_id)
        cluster.erase_disk(restored_id)
        restored_directory = shutil.copytree(backup, cluster.get_data_directory(restored_id))
        require_success(run_shunter("recover", "--data-dir", restored_directory, option))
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


@pytest.mark.xfail(reason="An override must keep the most recent log", raises=AssertionError)
def test_unemptied_disk_cancels_restore_with_force(directory, is_control):
    check_restore(directory, is_control, "--force")
