"""A replica that was unreachable during `recover --force` returns without a restart.

--control restarts that replica instead of resuming it.
"""

import signal
import time

import pytest

from support.base import describe_result, wait_until
from support.cluster import Cluster
from support.commands import require_success, run_shunter


@pytest.fixture
def cluster(directory):
    with Cluster(
        directory, replica_count=3, command_timeout_seconds=150, request_timeout_seconds=12
    ) as cluster:
        yield cluster


def test_paused_replica_keeps_old_history_after_override(cluster, is_control):
    cluster.bootstrap_cluster()
    cluster.api.wait_for_path("/readyz")
    cluster.api.submit_job(1, "common")
    paused_id = cluster.api.find_leader()
    emptied_id, forced_id = [index for index in (1, 2, 3) if index != paused_id]
    time.sleep(0.5)
    cluster.kill_node(forced_id)
    for index in range(4):
        cluster.api.submit_job(paused_id, f"old_{index}")

    cluster.processes[paused_id].send_signal(signal.SIGSTOP)
    cluster.kill_node(emptied_id)
    cluster.erase_disk(emptied_id)
    require_success(
        run_shunter(
            "recover",
            "--data-dir",
            cluster.get_data_directory(forced_id),
            "--force",
            timeout_seconds=150,
        )
    )
    cluster.start_coordinator(forced_id)
    cluster.start_coordinator(emptied_id)
    leader_id = cluster.api.find_leader([forced_id, emptied_id])
    # The override loses the old_* jobs, as documented. These are acknowledged after it.
    for index in range(6):
        cluster.api.submit_job(leader_id, f"new_{index}")
    expected_names = cluster.api.list_job_names(leader_id)

    if is_control:
        cluster.kill_node(paused_id)
        cluster.start_coordinator(paused_id)
    else:
        cluster.processes[paused_id].send_signal(signal.SIGCONT)
    time.sleep(3)
    if cluster.processes[paused_id].poll() is not None:
        print(f"replica {paused_id} exited; starting it again")
        cluster.start_coordinator(paused_id)
    cluster.api.wait_for_path("/readyz", [paused_id])

    # Only a leader answers from its own state, so fail over until the returned replica leads.
    for _ in range(5):
        leader_id = cluster.api.find_leader()
        if leader_id == paused_id:
            break
        cluster.kill_node(leader_id)
        cluster.api.find_leader()
        cluster.start_coordinator(leader_id)
        cluster.api.wait_for_path("/readyz", [leader_id])
    if cluster.api.find_leader() != paused_id:
        print(f"replica {paused_id} won no election; removing the others makes it the leader")
        for replica_id in (emptied_id, forced_id):
            require_success(cluster.run_command("replica", "remove", "--id", replica_id))
    names = wait_until(lambda: cluster.api.list_job_names(paused_id), 10, "the job list")
    assert names == expected_names, describe_result(f"jobs {expected_names}", f"jobs {names}")
