"""1,200 idle TCP connections reach a leader whose limit of open files is 1,100.

That limit is above the documented need of one per worker and 1,024 for clients.
--control opens 900 connections.
"""

import resource
import socket
import time

import pytest

from support.base import describe_result, wait_until
from support.http_cluster import Cluster, split_address

OPEN_FILE_LIMIT = 1100


@pytest.fixture
def cluster(directory):
    with Cluster(directory, replica_count=3) as cluster:
        yield cluster


def test_open_file_exhaustion_stops_coordinator(cluster, is_control):
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    cluster.bootstrap_cluster()
    for process in cluster.replicas.values():
        resource.prlimit(process.pid, resource.RLIMIT_NOFILE, (OPEN_FILE_LIMIT, OPEN_FILE_LIMIT))
    cluster.start_worker("first")
    model = cluster.directory / "model.mps"
    cluster.run_command("generate", "knapsack", "--preset", "hour", "--seed", 1, "--output", model)
    job_id = cluster.run_command("submit", model)["job_id"]
    leader_id = cluster.find_leader()
    wait_until(lambda: (cluster.get_job(leader_id, job_id) or {}).get("node_count"), 30, "nodes")

    address = split_address(cluster.addresses[leader_id])
    connections = [socket.socket() for _ in range(900 if is_control else 1200)]
    for connection in connections:
        connection.setblocking(False)
        connection.connect_ex(address)
    time.sleep(4)
    for connection in connections:
        connection.close()
    exit_code = cluster.replicas[leader_id].poll()
    log_lines = (cluster.directory / f"replica-{leader_id}.log").read_text().splitlines()
    actual = "it runs" if exit_code is None else f"exit code {exit_code}: {log_lines[-1]}"
    assert exit_code is None, describe_result("the leader still runs", actual)
