"""O7, P2: a restore that a running cluster has blocked takes effect at that cluster's next election,
and erases the jobs that were acknowledged meanwhile.

With --control, the blocked replica is stopped before the leader fails.
"""

import shutil
import signal
import time

import pytest

from support.base import describe_result, wait_until
from support.cluster import Cluster
from support.commands import require_success, run_shunter


@pytest.mark.parametrize("replica_count, fault", [(5, "kill_leader"), (3, "pause_follower")])
def test_blocked_restore_runs_at_next_election(directory, is_control, replica_count, fault):
    with Cluster(directory, replica_count) as cluster:
        leader_id = cluster.bootstrap_cluster()["leader_id"]
        restored_id, follower_id, *_ = (i for i in cluster.replica_ids if i != leader_id)
        restored_directory = cluster.get_data_directory(restored_id)
        cluster.start_worker()
        cluster.solve_named_job("in the backup", 101)
        cluster.stop_node(restored_id)
        backup = shutil.copytree(restored_directory, directory / "backup")
        cluster.start_coordinator(restored_id)
        cluster.wait_until_healthy()

        cluster.stop_node(restored_id)
        cluster.erase_disk(restored_id)
        shutil.copytree(backup, restored_directory)
        require_success(run_shunter("recover", "--data-dir", restored_directory, "--restore"))
        cluster.start_coordinator(restored_id)
        log_path = cluster.get_log_path(restored_id)
        wait_until(lambda: "repeat the restore" in log_path.read_text(), 30, "the refusal")
        cluster.solve_named_job("after the refusal", 102)
        expected = cluster.list_jobs()

        if is_control:
            cluster.stop_node(restored_id)
        if fault == "kill_leader":
            cluster.stop_node(leader_id, signal.SIGKILL)
        else:
            cluster.send_signal(follower_id, signal.SIGSTOP)
            time.sleep(8)
            cluster.send_signal(follower_id, signal.SIGCONT)
        time.sleep(5)
        wait_until(lambda: isinstance(cluster.list_jobs(), list), 40, "a quorum")
        actual = cluster.list_jobs()
        assert actual == expected, describe_result(expected, actual)
