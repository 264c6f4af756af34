"""The retry of a `replica remove` fails while its first attempt, which takes effect, is committing.

Needs strace, which delays each fsync by 1 s. With --control, there is no first attempt.
"""

import contextlib
import subprocess
from pathlib import Path

from support.base import describe_result, require, require_programs, wait_until
from support.http_cluster import Cluster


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
    with Cluster(directory, 3) as cluster, contextlib.ExitStack() as stack:
        cluster.bootstrap_cluster()
        leader_id = cluster.find_leader()
        removed_id = leader_id % 3 + 1
        for replica_id in set(cluster.initial_ids) - {leader_id}:
            stack.enter_context(delay_syncs(cluster.replicas[replica_id]))
        if not is_control:
            path = f"/v1/replicas/{removed_id}"
            reply = cluster.send_request(leader_id, "DELETE", path, timeout_seconds=0.3)
            require(reply[0] == 0, f"the first attempt got the reply {reply}")
        result = cluster.run_command("replica", "remove", "--id", removed_id, is_checked=False)
        wait_until(lambda: len(cluster.run_command("status")["replicas"]) == 2, 30, "the removal")
    assert "error" not in result, describe_result("success, since the replica is removed", result)
