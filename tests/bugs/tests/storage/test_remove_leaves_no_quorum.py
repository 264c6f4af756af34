"""`replica remove` of a live follower is accepted although the other follower has already exited.

With --control, the command runs 3 s after the exit instead of 0.5 s.
"""

import time

from support.command_cluster import Cluster


def test_remove_leaves_no_quorum(directory, is_control):
    with Cluster(directory) as cluster:
        leader_id = cluster.bootstrap_cluster()["leader_id"]
        stopped_id, removed_id = (index for index in cluster.replica_ids if index != leader_id)
        cluster.stop_node(stopped_id)
        time.sleep(3 if is_control else 0.5)
        removal = cluster.run_command("replica", "remove", "--id", removed_id)
        status = cluster.run_command("status")
        assert status["exit_code"] == 0, (
            f"expected a refusal and a quorum, actual removal {removal.get('error')!r} "
            f"({removal.get('message', '')[:50]}) and status {status.get('error', 'ok')!r}"
        )
