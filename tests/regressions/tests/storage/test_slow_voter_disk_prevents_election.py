"""The fsync calls of one follower of three replicas take 2.5 s, and the leader is killed.

Needs strace, which delays them. --control kills the other follower instead of the leader, so
that the majority has the same slow disk but needs no election.
"""

import subprocess
from pathlib import Path

from support.base import describe_result, require_programs, wait_until
from support.cluster import Cluster
from support.models import SMALL_MODEL

SYNC_DELAY_MS = 2500
TIMEOUT_SECONDS = 90


def delay_syncs(process_id):
    command = ["strace", "-f", "-qq", "-o", "/dev/null", "-e", "trace=fdatasync,fsync"]
    command += ["-e", f"inject=fdatasync,fsync:delay_enter={SYNC_DELAY_MS}ms"]
    tracer = subprocess.Popen([*command, "-p", str(process_id)])

    def is_traced():
        paths = Path(f"/proc/{process_id}/task").glob("*/status")
        return all(f"TracerPid:\t{tracer.pid}\n" in path.read_text() for path in paths)

    wait_until(is_traced, 10, "strace")
    return tracer


def get_term(cluster, replica_id):
    lines = cluster.api.request_json(replica_id, "GET", "/metrics")[1].splitlines()
    return next(line.split()[1] for line in lines if line.startswith("shunter_raft_term"))


def test_slow_voter_disk_prevents_election(directory, is_control):
    require_programs("strace")
    with Cluster(directory, 3, command_timeout_seconds=150, request_timeout_seconds=12) as cluster:
        cluster.bootstrap_cluster()
        cluster.api.wait_for_path("/readyz")
        leader_id = cluster.api.find_leader()
        slow_id, fast_id = leader_id % 3 + 1, (leader_id + 1) % 3 + 1
        cluster.api.submit_job(leader_id, "before")
        tracer = delay_syncs(cluster.processes[slow_id].pid)
        try:
            killed_id, remaining_id = (fast_id, leader_id) if is_control else (leader_id, fast_id)
            cluster.kill_node(killed_id)
            options = {"name": "after", "request_id": "after"}
            is_acknowledged = wait_until(
                lambda: cluster.api.post_job(remaining_id, SMALL_MODEL, options)[0] == 200,
                TIMEOUT_SECONDS,
            )
            term = get_term(cluster, remaining_id)
        finally:
            tracer.kill()
            tracer.wait()
    assert is_acknowledged, describe_result(
        "2 of 3 replicas acknowledge a submit",
        f"no acknowledgement in {TIMEOUT_SECONDS} s, and the term has risen to {term}",
    )
