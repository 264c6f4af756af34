"""After a SIGKILL of `up`, the next `up` deletes the process ids of the running nodes."""

import os
import signal

from support.commands import run_shunter
from support.up import UpCluster


def test_up_deletes_ids_of_running_nodes(directory):
    with UpCluster(directory, "--replicas", 1, "--threads", 1) as cluster:
        processes_file = directory / "processes.json"
        expected = processes_file.read_text()
        cluster.processes["up"].kill()
        cluster.processes["up"].wait()
        try:
            error = run_shunter(
                "up", "--data-dir", directory, "--workers", 2, "--threads", 1, timeout_seconds=50
            )
        finally:
            for node in cluster.nodes:
                os.kill(node["pid"], signal.SIGKILL)
    assert processes_file.exists()
    assert processes_file.read_text() == expected
    assert str(processes_file) in error["message"]
