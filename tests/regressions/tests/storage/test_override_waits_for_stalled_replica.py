"""Of five replicas one is down and one has a stalled disk. A third gets `recover --force`.

Needs strace, which stalls each open of that replica's log. --control kills that replica instead.
"""

import subprocess
from pathlib import Path

from support.base import describe_result, require_programs, wait_until
from support.cluster import Cluster
from support.commands import require_success, run_shunter
from support.models import SMALL_MODEL

TIMEOUT_SECONDS = 60


def stall_file(process, path):
    command = ["strace", "-f", "-qq", "-o", "/dev/null", "-P", path, "-e", "trace=openat"]
    command += ["-e", "inject=openat:delay_enter=600s", "-p", str(process.pid)]
    tracer = subprocess.Popen(command)

    def is_traced():
        paths = Path(f"/proc/{process.pid}/task").glob("*/status")
        return all(f"TracerPid:\t{tracer.pid}\n" in path.read_text() for path in paths)

    wait_until(is_traced, 10, "strace")
    return tracer


def test_override_waits_for_stalled_replica(directory, is_control):
    require_programs("strace")
    with Cluster(directory, 5, command_timeout_seconds=150, request_timeout_seconds=12) as cluster:
        cluster.bootstrap_cluster()
        cluster.api.wait_for_path("/readyz")
        leader_id = cluster.api.find_leader()
        dead_id, stalled_id, forced_id, _ = (i for i in cluster.replica_ids if i != leader_id)
        log_path = cluster.get_data_directory(stalled_id) / "log"
        tracer = stall_file(cluster.processes[stalled_id], log_path)
        try:
            cluster.api.submit_job(leader_id, "before")
            if is_control:
                cluster.processes[stalled_id].kill()
            cluster.kill_node(dead_id)
            cluster.kill_node(forced_id)
            wait_until(lambda: cluster.api.request_json(leader_id, "GET", "/readyz")[0] == 503, 20)
            data_directory = cluster.get_data_directory(forced_id)
            require_success(run_shunter("recover", "--data-dir", data_directory, "--force"))
            cluster.start_coordinator(forced_id)
            options = {"name": "after", "request_id": "after"}

            def try_submit():
                reply = cluster.api.post_job(forced_id, SMALL_MODEL, options, timeout_seconds=15)
                return reply[0] in (200, 201)

            is_acknowledged = wait_until(try_submit, TIMEOUT_SECONDS)
        finally:
            tracer.kill()
            tracer.wait()
    last_line = (cluster.get_log_path(forced_id)).read_text().splitlines()[-1]
    assert is_acknowledged, describe_result(
        "3 of 5 voters answer, so the override completes", last_line
    )
