"""1,200 idle TCP connections reach a leader whose limit of open files is 1,100.

That limit is above the documented need of one per worker and 1,024 for clients.
--control opens 900 connections.
"""

import resource
import socket
import time

import pytest

from support.base import describe_result, wait_until
from support.cluster import Cluster
from support.commands import require_success, run_shunter
from support.sockets import split_address

OPEN_FILE_LIMIT = 1100


@pytest.fixture
def cluster(directory):
    with Cluster(
        directory, replica_count=3, command_timeout_seconds=150, request_timeout_seconds=12
    ) as cluster:
        yield cluster


def test_open_file_exhaustion_stops_coordinator(cluster, is_control):
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    cluster.bootstrap_cluster()
    cluster.api.wait_for_path("/readyz")
    for process in cluster.get_coordinators().values():
        resource.prlimit(process.pid, resource.RLIMIT_NOFILE, (OPEN_FILE_LIMIT, OPEN_FILE_LIMIT))
    cluster.start_worker("first", "--name", "first")
    model = cluster.directory / "model.mps"
    require_success(
        run_shunter(
            "generate",
            "knapsack",
            "--preset",
            "hour",
            "--seed",
            1,
            "--output",
            model,
            timeout_seconds=150,
        )
    )
    job_id = require_success(cluster.run_command("submit", model))["job_id"]
    leader_id = cluster.api.find_leader()
    wait_until(
        lambda: (cluster.api.get_job(leader_id, job_id) or {}).get("node_count"), 30, "nodes"
    )

    address = split_address(cluster.get_address(leader_id))
    connections = [socket.socket() for _ in range(900 if is_control else 1200)]
    for connection in connections:
        connection.setblocking(False)
        connection.connect_ex(address)
    time.sleep(4)
    for connection in connections:
        connection.close()
    exit_code = cluster.processes[leader_id].poll()
    log_lines = (cluster.get_log_path(leader_id)).read_text().splitlines()
    actual = "it runs" if exit_code is None else f"exit code {exit_code}: {log_lines[-1]}"
    assert exit_code is None, describe_result("the leader still runs", actual)
