"""O16: `/readyz` succeeds on a replica that missed a restore, while its disk has the old history.

With --control, that replica is restarted instead of resumed.
"""

import signal

from support.base import describe_result, wait_until
from support.cluster import Cluster
from support.commands import require_success, run_shunter


def test_readyz_succeeds_after_missed_restore(directory, is_control):
    with Cluster(directory) as cluster:
        emptied_id = cluster.bootstrap_cluster()["leader_id"]
        restored_id, paused_id = (index for index in cluster.replica_ids if index != emptied_id)

        def is_ready():
            return cluster.api.send_request(paused_id, "GET", "/readyz")[0] == 200

        def run_recover(replica_id, *arguments):
            path = cluster.get_data_directory(replica_id)
            return require_success(run_shunter("recover", "--data-dir", path, *arguments))

        wait_until(is_ready, 30, "/readyz")
        cluster.send_signal(paused_id, signal.SIGSTOP)
        # The unanswered heartbeats stay in the sockets of the paused replica.
        wait_until(lambda: not cluster.get_healthy_status(), 30, "an unhealthy replica")
        cluster.stop_node(restored_id)
        cluster.stop_node(emptied_id)
        cluster.erase_disk(emptied_id)
        run_recover(restored_id, "--restore")
        for replica_id in restored_id, emptied_id:
            cluster.start_coordinator(replica_id)
        cluster.wait_until_healthy([restored_id, emptied_id])

        # This delays the first contact of the restored cluster.
        for replica_id in restored_id, emptied_id:
            cluster.send_signal(replica_id, signal.SIGSTOP)
        if is_control:
            cluster.stop_node(paused_id)
            cluster.start_coordinator(paused_id)
        cluster.send_signal(paused_id, signal.SIGCONT)
        assert not wait_until(is_ready, 3), describe_result("503 in the old history", 200)

        for replica_id in restored_id, emptied_id:
            cluster.send_signal(replica_id, signal.SIGCONT)
        assert wait_until(is_ready, 60), "/readyz fails in the restored cluster"
        for replica_id in paused_id, restored_id:
            cluster.stop_node(replica_id, signal.SIGKILL)
        assert run_recover(paused_id)["history_id"] == run_recover(restored_id)["history_id"]
