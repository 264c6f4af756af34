"""A worker that keeps running through `recover --force` never commits again.

With --control, the worker is restarted after the override.
"""

import signal

from support.base import wait_until
from support.cluster import Cluster
from support.commands import require_success, run_shunter

PROGRESS_TIMEOUT_SECONDS = 25


def test_worker_livelock_after_override(directory, is_control):
    model = directory / "model.mps"
    require_success(run_shunter("generate", "knapsack", "--preset", "hour", "--output", model))
    with Cluster(directory) as cluster:
        lost_id = cluster.bootstrap_cluster()["leader_id"]
        forced_id, dead_id = (index for index in cluster.replica_ids if index != lost_id)
        cluster.start_worker()
        job_id = cluster.submit_job(model)

        def get_node_count():
            return cluster.try_command("status", job_id).get("node_count", 0)

        wait_until(lambda: get_node_count() > 0, 30, "the first committed nodes")

        # The replica with the best remaining disk misses a few checkpoints.
        cluster.stop_node(forced_id)
        for _ in range(3):
            node_count = get_node_count()
            wait_until(lambda: get_node_count() > node_count, 30, "a checkpoint")
        for replica_id in lost_id, dead_id:
            cluster.stop_node(replica_id, signal.SIGKILL)
            cluster.erase_disk(replica_id)
        cluster.force_recovery(forced_id)
        if is_control:
            cluster.stop_node("worker", signal.SIGKILL)
            cluster.start_worker()
        for replica_id in cluster.replica_ids:
            cluster.start_coordinator(replica_id)
        cluster.wait_until_healthy()

        first_count = get_node_count()

        def has_progress():
            # A worker that exits, to be restarted by its supervisor, is a correct outcome.
            if cluster.processes["worker"].poll() is not None:
                cluster.start_worker()
            return get_node_count() > first_count

        is_progressing = wait_until(has_progress, PROGRESS_TIMEOUT_SECONDS, interval_seconds=0.5)
        job = cluster.try_command("status", job_id)
        join_count = cluster.get_log_path("worker").read_text().count("joined the leader")
        assert bool(is_progressing), (
            f"expected node_count above {first_count} within {PROGRESS_TIMEOUT_SECONDS} s, actual "
            f"{job['node_count']} (status {job['status']}, {join_count} joins of the worker)"
        )
