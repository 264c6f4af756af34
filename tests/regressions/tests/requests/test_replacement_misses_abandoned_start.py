"""A replacement misses the last solution of the replaced job if that update's connection broke.

Needs strace, which delays each fsync by 1 s to widen the interval between proposal and commit.
With --control, the connection of the update stays open.
"""

import contextlib
import http.client
import json
import subprocess
import time
from pathlib import Path

from support.base import describe_result, require, require_programs, wait_until
from support.cluster import Cluster

MODEL = "Minimize\n cost: crews\nSubject To\n cover: crews >= 1\nGeneral\n crews\nEnd\n"


@contextlib.contextmanager
def delay_syncs(process):
    command = ["strace", "-f", "-qq", "-o", "/dev/null", "-e", "trace=fdatasync,fsync"]
    command += ["-e", "inject=fdatasync,fsync:delay_enter=1s", "-p", str(process.pid)]
    tracer = subprocess.Popen(command)

    def is_traced():
        paths = Path(f"/proc/{process.pid}/task").glob("*/status")
        return all(f"TracerPid:\t{tracer.pid}\n" in path.read_text() for path in paths)

    try:
        wait_until(is_traced, 10, "strace")
        yield
    finally:
        tracer.kill()
        tracer.wait()


def test_replacement_misses_abandoned_start(directory, is_control):
    require_programs("strace")
    with (
        Cluster(directory, 3, command_timeout_seconds=150, request_timeout_seconds=12) as cluster,
        contextlib.ExitStack() as stack,
    ):
        cluster.bootstrap_cluster()
        cluster.api.wait_for_path("/readyz")
        leader_id = cluster.api.find_leader()
        old_id = cluster.api.submit_job(leader_id, "old", MODEL)
        cluster.api.request_json(leader_id, "PATCH", f"/v1/jobs/{old_id}", {"start": "crews 100\n"})

        def has_lagging_replica():
            replicas = cluster.api.request_json(leader_id, "GET", "/v1/cluster")[1]["replicas"]
            return any(replica["lag_entry_count"] for replica in replicas)

        wait_until(lambda: not has_lagging_replica(), 10, "the replication of the first start")
        for replica_id in set(cluster.replica_ids) - {leader_id}:
            stack.enter_context(delay_syncs(cluster.processes[replica_id]))
        connection = http.client.HTTPSConnection(
            cluster.get_address(leader_id), context=cluster.api.get_tls_context()
        )
        headers = {
            "Authorization": f"Bearer {cluster.api.get_token()}",
            "Shunter-Request-Id": "better",
        }
        connection.request(
            "PATCH", f"/v1/jobs/{old_id}", json.dumps({"start": "crews 7\n"}), headers
        )
        wait_until(has_lagging_replica, 10, "the proposal of the second start")
        if not is_control:
            connection.close()
        time.sleep(0.1)
        status, new_job = cluster.api.post_job(
            leader_id, MODEL, {"start_job": old_id, "replace": True}
        )
        require(status == 200, f"the replacement gave {new_job}")
        old_job = cluster.api.get_job(leader_id, old_id)
    require(old_job["status"] == "cancelled", f"the old job is {old_job['status']}")
    expected, actual = old_job["objective"], new_job["objective"]
    assert actual == expected, describe_result(f"{expected}, with which the old job ended", actual)
