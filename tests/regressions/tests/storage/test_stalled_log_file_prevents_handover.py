"""R2, O16: the disk that holds the leader's data directory and its stderr file stalls.

Needs strace, which delays the writes and syncs of those paths. With --control, the stderr file is
not delayed.
"""

import subprocess
import time
from pathlib import Path

from support.base import describe_result, require_programs, wait_until
from support.cluster import Cluster

TIMEOUT_SECONDS = 60


def stall_paths(process_id, paths):
    calls = "write,fdatasync,fsync"
    command = ["strace", "-f", "-qq", "-o", "/dev/null", "-e", f"trace={calls}"]
    command += ["-e", f"inject={calls}:delay_enter=600s", "-p", str(process_id)]
    tracer = subprocess.Popen([*command, *(f"--trace-path={path}" for path in paths)])
    status_path = Path(f"/proc/{process_id}/status")
    wait_until(lambda: f"TracerPid:\t{tracer.pid}\n" in status_path.read_text(), 10, "strace")
    time.sleep(0.5)
    return tracer


def test_stalled_log_file_prevents_handover(directory, is_control):
    require_programs("strace")
    with Cluster(directory) as cluster:
        leader_id = cluster.bootstrap_cluster()["leader_id"]
        cluster.start_worker()
        cluster.solve_named_job("before", 101)
        data_directory = cluster.get_data_directory(leader_id)
        paths = [data_directory, data_directory / "log"]
        if not is_control:
            paths.append(cluster.get_log_path(leader_id))
        tracer = stall_paths(cluster.processes[leader_id].pid, paths)
        try:
            model_path = directory / "model.lp"
            model_path.write_text((directory / "model-101.lp").read_text().replace("101", "202"))
            result = cluster.try_command("solve", model_path, timeout_seconds=TIMEOUT_SECONDS)
            replicas = cluster.try_command("status").get("replicas", [])
            states = [(item["id"], item["role"], item["is_healthy"]) for item in replicas]
            readiness = cluster.api.fetch_path(leader_id, "/readyz")[0]
            liveness = cluster.api.fetch_path(leader_id, "/healthz")[0]
        finally:
            tracer.kill()
            tracer.wait()
        actual = result.get("error") or result["status"]
        assert actual == "optimal", describe_result(
            "optimal", f"{actual}, with replicas {states} and /readyz {readiness} on {leader_id}"
        )
        # On two cores, a blocking logger stops all threads of the leader, which also causes an election.
        assert liveness == 200, describe_result("/healthz 200 on the stalled replica", liveness)
