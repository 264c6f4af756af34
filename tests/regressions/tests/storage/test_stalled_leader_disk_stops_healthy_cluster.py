"""The fsync calls of the leader of three replicas stall. Needs strace, which delays them.

--control stalls those of a follower instead.
"""

import subprocess
import time
from pathlib import Path

import pytest

from support.base import describe_result, require_programs, wait_until
from support.cluster import Cluster
from support.models import SMALL_MODEL

TIMEOUT_SECONDS = 45


def stall_syncs(cluster, replica_id):
    process_id = cluster.processes[replica_id].pid
    command = ["strace", "-f", "-qq", "-o", "/dev/null", "-e", "trace=fdatasync,fsync"]
    command += ["-e", "inject=fdatasync,fsync:delay_enter=600s", "-p", str(process_id)]
    tracer = subprocess.Popen(command)
    status_path = Path(f"/proc/{process_id}/status")
    wait_until(lambda: f"TracerPid:\t{tracer.pid}\n" in status_path.read_text(), 10, "strace")
    time.sleep(0.5)
    return tracer


@pytest.fixture
def cluster(directory):
    with Cluster(directory, 3, command_timeout_seconds=150, request_timeout_seconds=12) as cluster:
        yield cluster


def test_stalled_leader_disk_stops_healthy_cluster(cluster, is_control):
    require_programs("strace")
    cluster.bootstrap_cluster()
    cluster.api.wait_for_path("/readyz")
    leader_id = cluster.api.find_leader()
    stalled_id = leader_id % 3 + 1 if is_control else leader_id
    healthy_id = (leader_id + 1) % 3 + 1
    job_id = cluster.api.submit_job(leader_id, "before")
    tracer = stall_syncs(cluster, stalled_id)
    try:
        cluster.start_worker("a", "--name", "a")
        options = {"name": "after", "request_id": "after"}
        model, submit_statuses = SMALL_MODEL.replace("<= 5", "<= 4"), [None]

        def get_outcome():
            if submit_statuses[-1] != 200:
                submit_statuses.append(cluster.api.post_job(healthy_id, model, options)[0])
            return (cluster.api.get_job(healthy_id, job_id) or {}).get("status"), submit_statuses[
                -1
            ]

        expected = ("optimal", 200)
        wait_until(lambda: get_outcome() == expected, TIMEOUT_SECONDS)
        actual = get_outcome()
        replicas = cluster.run_command("status").get("replicas", [])
        print([(item["id"], item["role"], f"is_healthy={item['is_healthy']}") for item in replicas])
    finally:
        tracer.kill()
        tracer.wait()
    description = "the running job is {}, and a submit has the HTTP status {}"
    assert actual == expected, describe_result(
        description.format(*expected), description.format(*actual)
    )
