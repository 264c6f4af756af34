"""O7: a restore that starts during an election stops the running majority, and erases its jobs.

With --control, the replica starts after the other two have elected a leader.
"""

import shutil

from support.base import describe_result, wait_until
from support.cluster import Cluster
from support.commands import require_success, run_shunter


def test_restore_during_election_erases_cluster(directory, is_control):
    with Cluster(directory) as cluster:
        cluster.bootstrap_cluster()
        cluster.start_worker()
        cluster.solve_named_job("in the backup", 101)
        for replica_id in cluster.replica_ids:
            cluster.stop_node(replica_id)
            shutil.copytree(
                cluster.get_data_directory(replica_id), directory / f"backup-{replica_id}"
            )
            cluster.start_coordinator(replica_id)
            wait_until(
                lambda: cluster.api.fetch_path(replica_id, "/readyz")[0] == 200, 30, "/readyz"
            )
        cluster.solve_named_job("after the backup", 202)
        expected = cluster.list_jobs()

        restored_id = cluster.wait_until_healthy()["leader_id"]
        cluster.stop_node(restored_id)
        cluster.erase_disk(restored_id)
        data_directory = cluster.get_data_directory(restored_id)
        (directory / f"backup-{restored_id}").rename(data_directory)
        require_success(run_shunter("recover", "--data-dir", data_directory, "--restore"))
        if is_control:
            require_success(cluster.run_command("jobs"))
        cluster.start_coordinator(restored_id)

        def has_restore_ended():
            is_refused = "repeat the restore" in cluster.get_log_path(restored_id).read_text()
            return is_refused or cluster.api.fetch_path(restored_id, "/readyz")[0] == 200

        wait_until(has_restore_ended, 30, "the outcome of the restore")
        actual = cluster.list_jobs()
        assert actual == expected, describe_result(expected, actual)
