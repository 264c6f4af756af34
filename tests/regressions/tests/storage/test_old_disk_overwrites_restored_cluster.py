"""A replica that is started with its old disk after an override replaces the new history.

With --control, that replica refuses connections during the override, instead of timing out.
"""

import shutil
import signal
import time

from support.base import wait_until
from support.cluster import Cluster


def restart_leader(cluster):
    leader_id = cluster.wait_until_healthy()["leader_id"]
    cluster.stop_node(leader_id)
    cluster.try_command("status")
    cluster.start_coordinator(leader_id)
    wait_until(lambda: cluster.api.fetch_path(leader_id, "/readyz")[0] == 200, 20, "/readyz")


def test_old_disk_overwrites_restored_cluster(directory, is_control):
    with Cluster(directory, replica_count=5) as cluster:
        leader_id = cluster.bootstrap_cluster()["leader_id"]
        forced_id, returning_id = [index for index in cluster.replica_ids if index != leader_id][
            -2:
        ]
        other_ids = [
            index for index in cluster.replica_ids if index not in (forced_id, returning_id)
        ]
        cluster.stop_node(forced_id)
        shutil.copytree(cluster.get_data_directory(forced_id), directory / "backup")
        cluster.start_coordinator(forced_id)
        for _ in range(3):
            restart_leader(cluster)
        cluster.start_worker()
        cluster.solve_named_job("before", 101)
        cluster.wait_until_healthy()
        cluster.stop_node("worker")

        # A paused process stands for a machine that is off: connections to it time out.
        if is_control:
            cluster.stop_node(returning_id, signal.SIGKILL)
        else:
            cluster.send_signal(returning_id, signal.SIGSTOP)
        for replica_id in forced_id, *other_ids:
            cluster.stop_node(replica_id, signal.SIGKILL)
            cluster.erase_disk(replica_id)
        shutil.copytree(directory / "backup", cluster.get_data_directory(forced_id))
        cluster.force_recovery(forced_id)
        cluster.start_coordinator(forced_id)
        time.sleep(1)
        for replica_id in other_ids:
            cluster.start_coordinator(replica_id)
        term = cluster.wait_until_healthy([forced_id, *other_ids])["term"]
        print(f"the term after the override is {term}")

        cluster.start_worker()
        cluster.solve_named_job("after", 202)
        expected = cluster.list_jobs()

        # All five machines are started together, the returning one with its old disk.
        if not is_control:
            cluster.stop_node(returning_id, signal.SIGKILL)
        for replica_id in forced_id, *other_ids:
            cluster.stop_node(replica_id)
        for replica_id in cluster.replica_ids:
            cluster.start_coordinator(replica_id)
        cluster.wait_until_healthy([forced_id, *other_ids])
        actual = cluster.list_jobs()
        assert actual == expected, f"expected jobs {expected}, actual {actual}"
