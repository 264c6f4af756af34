"""A replica that was unreachable, but running, during `recover --force` keeps the old ledger.

With --control, that replica is stopped instead of paused, and is started again with its disk.
"""

import signal
import time

from support.base import SetupError, wait_until
from support.cluster import Cluster


def restart_leaders(cluster, replica_id):
    """Restarts one leader at a time, as a rolling restart does, until `replica_id` leads."""
    for _ in range(20):
        status = cluster.wait_until_healthy()
        if status["leader_id"] == replica_id:
            return
        cluster.stop_node(status["leader_id"])
        cluster.try_command("status")
        cluster.start_coordinator(status["leader_id"])
        wait_until(lambda: cluster.api.fetch_path(status["leader_id"], "/readyz")[0] == 200, 15)
    raise SetupError(f"replica {replica_id} won none of 20 elections")


def test_returning_replica_keeps_discarded_history(directory, is_control):
    with Cluster(directory) as cluster:
        lost_id = cluster.bootstrap_cluster()["leader_id"]
        forced_id, returning_id = (index for index in cluster.replica_ids if index != lost_id)
        cluster.start_worker()
        cluster.stop_node(forced_id)
        for index in range(1, 3):
            cluster.solve_named_job(f"before-{index}", 100 + index)
        time.sleep(0.5)
        cluster.stop_node("worker")

        if is_control:
            cluster.stop_node(returning_id)
        else:
            cluster.send_signal(returning_id, signal.SIGSTOP)
        cluster.stop_node(lost_id, signal.SIGKILL)
        cluster.erase_disk(lost_id)
        cluster.force_recovery(forced_id)
        cluster.start_coordinator(forced_id)
        cluster.start_coordinator(lost_id)
        cluster.wait_until_healthy([forced_id, lost_id])

        # The jobs "before-*" are lost, as documented. These three are acknowledged after the override.
        cluster.start_worker()
        for index in range(1, 4):
            cluster.solve_named_job(f"after-{index}", 200 + index)
        expected = cluster.list_jobs()

        if is_control:
            cluster.start_coordinator(returning_id)
        else:
            cluster.send_signal(returning_id, signal.SIGCONT)
        time.sleep(3)
        # A replica that stops, to pass the barrier at its next start, is a correct outcome.
        if cluster.processes[returning_id].poll() is not None:
            cluster.start_coordinator(returning_id)
        restart_leaders(cluster, returning_id)
        actual = cluster.list_jobs()
        assert actual == expected, f"expected jobs {expected}, actual {actual}"
