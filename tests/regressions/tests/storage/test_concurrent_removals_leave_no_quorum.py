"""Two overlapping `replica remove` commands each pass the majority check, and stop the cluster.

One of four voters has just become silent. With --control, the second command begins after the first.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from support.base import describe_result, wait_until
from support.cluster import Cluster


def test_concurrent_removals_leave_no_quorum(directory, is_control):
    with (
        Cluster(directory, 4, command_timeout_seconds=150, request_timeout_seconds=12) as cluster,
        ThreadPoolExecutor(1 if is_control else 2) as executor,
    ):
        cluster.bootstrap_cluster()
        cluster.api.wait_for_path("/readyz")
        leader_id = cluster.api.find_leader()
        silent_id, *removed_ids = sorted(set(cluster.replica_ids) - {leader_id})
        cluster.processes[silent_id].send_signal(signal.SIGSTOP)
        futures = []
        for replica_id in removed_ids:
            command = ["replica", "remove", "--id", replica_id]
            futures.append(executor.submit(cluster.run_command, *command))
            # The poll of the silent replica takes 2 s, so the first removal ends during the second.
            time.sleep(0.5)
        errors = [future.result().get("error") for future in futures]
        has_quorum = wait_until(lambda: "jobs" in cluster.run_command("jobs"), 15)
        assert has_quorum, describe_result(
            "one removal is a conflict, and the cluster answers", f"{errors}, and no quorum"
        )
