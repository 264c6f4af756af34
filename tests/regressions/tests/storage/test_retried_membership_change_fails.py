"""The retry of a `replica remove` fails while its first attempt, which takes effect, is committing.

Needs strace, which delays each fsync by 1 s. With --control, there is no first attempt.
"""

import contextlib
import subprocess
from pathlib import Path

from support.base import describe_result, require, require_programs, wait_until
from support.cluster import Cluster
from support.commands import require_success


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


def test_retried_membership_change_fails(directory, is_control):
    require_programs("strace")
    with (
        Cluster(directory, 3, command_timeout_seconds=150, request_timeout_seconds=12) as cluster,
        contextlib.ExitStack() as stack,
    ):
        cluster.bootstrap_cluster()
        cluster.api.wait_for_path("/readyz")
        leader_id = cluster.api.find_leader()
        removed_id = leader_id % 3 + 1
        for replica_id in set(cluster.replica_ids) - {leader_id}:
            stack.enter_context(delay_syncs(cluster.processes[replica_id]))
        if not is_control:
            path = f"/v1/replicas/{removed_id}"
            reply = cluster.api.request_json(leader_id, "DELETE", path, timeout_seconds=0.3)
            require(reply[0] is None, f"the first attempt got the reply {reply}")
        result = cluster.run_command("replica", "remove", "--id", removed_id)
        wait_until(
            lambda: len(require_success(cluster.run_command("status"))["replicas"]) == 2,
            30,
            "the removal",
        )
    assert "error" not in result, describe_result("success, since the replica is removed", result)
