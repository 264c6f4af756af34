"""After both followers are replaced, the loss of the leader stops the solve and `wait` for ever.

With --control, only one follower is replaced.
"""

import signal

from support.base import SetupError, wait_until
from support.cluster import Cluster
from support.commands import require_success, run_shunter

REJOIN_TIMEOUT_SECONDS = 20


def replace_replica(cluster, old_id, new_id):
    """Follows docs/operations/operations.md, Maintenance. All nodes read the one rewritten cluster.toml."""
    address = cluster.get_address(new_id)
    cluster.start_coordinator(new_id, "--advertise", address)
    require_success(cluster.run_command("replica", "add", "--id", new_id, "--address", address))
    require_success(cluster.run_command("replica", "remove", "--id", old_id))
    cluster.stop_node(old_id)


def test_workers_orphaned_after_replica_replacement(directory, is_control):
    model = directory / "model.mps"
    require_success(run_shunter("generate", "knapsack", "--preset", "hour", "--output", model))
    with Cluster(directory) as cluster:
        leader_id = cluster.bootstrap_cluster()["leader_id"]
        follower_ids = [index for index in cluster.replica_ids if index != leader_id]
        cluster.start_worker()
        job_id = cluster.submit_job(model)
        waiter = cluster.start_node("wait", "wait", job_id)

        def get_node_count():
            return cluster.try_command("status", job_id).get("node_count", 0)

        wait_until(lambda: get_node_count() > 0, 30, "the first committed nodes")
        for old_id, new_id in zip(follower_ids, [4] if is_control else [4, 5], strict=False):
            replace_replica(cluster, old_id, new_id)
        node_count = get_node_count()
        wait_until(lambda: get_node_count() > node_count, 30, "a checkpoint after the replacement")
        if require_success(cluster.run_command("status"))["leader_id"] != leader_id:
            raise SetupError("the leader changed during the replacement")

        cluster.stop_node(leader_id, signal.SIGKILL)
        require_success(cluster.run_command("status"))

        def get_worker_count():
            return cluster.try_command("status").get("worker_count", 0)

        worker_count = wait_until(get_worker_count, REJOIN_TIMEOUT_SECONDS) or 0
        require_success(cluster.run_command("cancel", job_id))
        has_wait_ended = bool(wait_until(lambda: waiter.poll() is not None, 12))
        assert worker_count == 1 and has_wait_ended, (
            f"expected 1 worker at the new leader and the end of `wait` after `cancel`, actual "
            f"{worker_count} workers after {REJOIN_TIMEOUT_SECONDS} s, has_wait_ended={has_wait_ended}"
        )
