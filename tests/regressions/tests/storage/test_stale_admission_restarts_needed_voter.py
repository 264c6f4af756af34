"""A healthy voter restarts itself in an election, because of the admission of a dead process.

One of five replicas does not answer. Another is restarted while it cannot reach the leader, and
again after the repair. All four are then ready, and the leader is killed.
Each replica has its own network namespace. With --control, the link is never cut.
"""

import signal
import subprocess
import time

from support.base import (
    describe_result,
    require,
    require_programs,
    rerun_in_network_namespace,
    wait_until,
)
from support.commands import require_success
from support.models import SMALL_MODEL
from tests.storage.test_leader_without_quorum_blocks_election import (
    RoutedCluster,
    get_host,
    run_ip_commands,
)

# With one start the admissions tie, and the random boot ids decide.
START_COUNT = 2
# Two poll rounds, each of which waits 2 s for the silent replica.
CLAIM_SECONDS = 5
TIMEOUT_SECONDS = 40


def stop_replica(cluster, replica_id):
    cluster.kill_node(replica_id)
    subprocess.run(["ip", "link", "delete", f"v{replica_id}"], capture_output=True)


def test_stale_admission_restarts_needed_voter(request, directory, is_control):
    require_programs("nsenter")
    if rerun_in_network_namespace(request):
        return
    with RoutedCluster(directory, 5) as cluster:
        cluster.bootstrap_cluster()
        cluster.api.wait_for_path("/readyz")
        leader_id = cluster.api.find_leader()
        silent_id, *majority_ids = (index for index in cluster.replica_ids if index != leader_id)
        restarted_id = majority_ids[0]
        cluster.processes[silent_id].send_signal(signal.SIGSTOP)
        stop_replica(cluster, restarted_id)
        rule = f"from {get_host(restarted_id)} to {get_host(leader_id)} blackhole"
        if not is_control:
            run_ip_commands(f"rule add {rule}")
        for _ in range(START_COUNT):
            cluster.start_coordinator(restarted_id)
            time.sleep(CLAIM_SECONDS)
            stop_replica(cluster, restarted_id)
        if not is_control:
            run_ip_commands(f"rule delete {rule}")
        cluster.start_coordinator(restarted_id)
        cluster.api.wait_for_path("/readyz", [leader_id, *majority_ids])
        cluster.api.submit_job(leader_id, "before")
        time.sleep(CLAIM_SECONDS)
        status = require_success(cluster.run_command("status"))
        healthy_count = sum(replica["is_healthy"] for replica in status["replicas"])
        require((status["leader_id"], healthy_count) == (leader_id, 4), f"the status is {status}")

        cluster.kill_node(leader_id)
        options = {"request_id": "after"}
        is_acknowledged = wait_until(
            lambda: cluster.api.post_job(majority_ids[1], SMALL_MODEL, options)[0] == 200,
            TIMEOUT_SECONDS,
        )
    log_lines = (cluster.get_log_path(restarted_id)).read_text().splitlines()
    assert is_acknowledged, describe_result(
        f"the ready majority {majority_ids} acknowledges a submit",
        f"none in {TIMEOUT_SECONDS} s; replica {restarted_id} logged {log_lines[-3:]}",
    )
