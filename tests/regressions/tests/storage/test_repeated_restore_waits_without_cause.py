"""O7: a second restore over unemptied disks is not refused by name. The replicas wait for each
other, and the message asks for the start of replicas that are running.

With --control, the other disks are emptied before the second restore.
"""

import shutil

from support.base import describe_result, wait_until
from support.cluster import Cluster
from support.commands import require_success, run_shunter


def test_repeated_restore_waits_without_cause(directory, is_control):
    with Cluster(directory) as cluster:
        cluster.bootstrap_cluster()
        cluster.stop_node(3)
        data_directory = cluster.get_data_directory(3)
        backup = shutil.copytree(data_directory, directory / "backup")
        cluster.start_coordinator(3)
        for erased_ids in [3], ([1, 2, 3] if is_control else [3]):
            cluster.wait_until_healthy()
            for replica_id in cluster.replica_ids:
                cluster.stop_node(replica_id)
            for replica_id in erased_ids:
                cluster.erase_disk(replica_id)
            shutil.copytree(backup, data_directory)
            require_success(run_shunter("recover", "--data-dir", data_directory, "--restore"))
            for replica_id in cluster.replica_ids:
                cluster.start_coordinator(replica_id)

        def is_explained():
            status = cluster.try_command("status")
            return status["exit_code"] == 0 or "history" in status["message"]

        assert wait_until(is_explained, 30), describe_result(
            "a leader, or the conflicting histories", cluster.try_command("status")
        )
