"""`replica remove` of a live follower is accepted although the other follower has already exited.

With --control, the command runs 3 s after the exit instead of 0.5 s.
"""

import time

from support.cluster import Cluster


def test_remove_leaves_no_quorum(directory, is_control):
    with Cluster(directory) as cluster:
        leader_id = cluster.bootstrap_cluster()["leader_id"]
        stopped_id, removed_id = (index for index in cluster.replica_ids if index != leader_id)
        cluster.stop_node(stopped_id)
        time.sleep(3 if is_control else 0.5)
        removal = cluster.try_command("replica", "remove", "--id", removed_id)
        status = cluster.try_command("status")
        assert status["exit_code"] == 0, (
            f"expected a refusal and a quorum, actual removal {removal.get('error')!r} "
            f"({removal.get('message', '')[:50]}) and status {status.get('error', 'ok')!r}"
        )


def test_refused_membership_change_is_a_conflict(directory):
    with Cluster(directory, replica_count=1) as cluster:
        cluster.bootstrap_cluster()
        address = cluster.get_address(1)
        for arguments in ["remove", "--id", 1], ["add", "--id", 2, "--address", address]:
            result = cluster.try_command("replica", *arguments)
            assert (result.get("error"), result["exit_code"]) == ("conflict", 2), result
