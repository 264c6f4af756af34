"""R2: three replicas keep solving with one down.

The log fills most of one follower's disk, which counts as full after a restart. The other follower
then stops. The leader refuses workers and submits, but the full follower takes no snapshot, which
would free its disk. With --control, the other follower keeps running.
"""

import time

from support.base import (
    describe_result,
    limit_free_space,
    mount_tmpfs,
    require,
    rerun_in_mount_namespace,
    wait_until,
)
from support.cluster import Cluster
from support.log_growth import grow_log

LOG_BYTES, FREE_BYTES = 600 << 10, 900 << 10
CONTACT_TIMEOUT_SECONDS = 1.5


def test_full_follower_never_compacts_log(request, directory, is_control):
    if rerun_in_mount_namespace(request, directory):
        return
    model_path = directory / "model.lp"
    model_path.write_text("Minimize\n x\nSubject To\n c: x >= 3\nEnd\n")
    with Cluster(directory) as cluster:
        for replica_id in cluster.replica_ids:
            mount_tmpfs(request, cluster.get_data_directory(replica_id), 200)
        leader_id = cluster.bootstrap_cluster()["leader_id"]
        full_id, stopped_id = sorted(set(cluster.replica_ids) - {leader_id})
        job_id = cluster.submit_job(model_path)
        grow_log(cluster, leader_id, job_id, LOG_BYTES)
        full_path = cluster.get_data_directory(full_id)
        # A start rewrites the log in fewer frames, which must not add to FREE_BYTES.
        cluster.stop_node(full_id)
        cluster.start_coordinator(full_id)
        wait_until(lambda: cluster.api.fetch_path(full_id, "/readyz")[0] == 200, 30, "the follower")
        wait_until(
            lambda: (full_path / "space-reserve").stat().st_blocks * 512 == 1280 << 10,
            20,
            "a reserve for the log",
        )
        cluster.stop_node(full_id)
        limit_free_space(full_path, FREE_BYTES)
        cluster.start_coordinator(full_id)
        wait_until(lambda: cluster.api.fetch_path(full_id, "/readyz")[0] == 200, 30, "the follower")
        require("the disk is full" in cluster.get_log_path(full_id).read_text(), "no full disk")
        require(cluster.wait_until_healthy()["leader_id"] == leader_id, "the leader has changed")
        if not is_control:
            cluster.stop_node(stopped_id)
            time.sleep(2 * CONTACT_TIMEOUT_SECONDS)
        cluster.start_worker()

        def get_status():
            return cluster.try_command("status", job_id)

        assert wait_until(lambda: get_status().get("status") == "optimal", 45), describe_result(
            "the status optimal", get_status().get("waiting_reason")
        )
