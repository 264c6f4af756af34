"""A worker that is process 1 of a container ignores a SIGTERM that arrives just after it has restarted itself.

--control sends the signal once the new program has installed its handler.
"""

import os
import signal
import subprocess
from pathlib import Path

from support.base import require_programs, skip_test, wait_until
from support.cluster import Cluster
from support.rail_jobs import generate_rail_model, wait_for_workers

NAMESPACE_COMMAND = ["unshare", "--map-root-user", "--pid", "--fork", "--kill-child"]


def has_sigterm_handler(pid):
    caught_mask = int(Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()[31])
    return caught_mask >> (signal.SIGTERM - 1) & 1


def test_restart_of_container_process_loses_sigterm(directory, is_control):
    require_programs("unshare")
    if subprocess.run([*NAMESPACE_COMMAND, "true"]).returncode:
        skip_test("needs the permission to create a PID namespace")
    with Cluster(directory, 1) as cluster:
        cluster.bootstrap_cluster()
        parent = cluster.start_worker("worker", "--memory-limit", "60MiB", prefix=NAMESPACE_COMMAND)
        wait_for_workers(cluster, 1)
        pid = int(Path(f"/proc/{parent.pid}/task/{parent.pid}/children").read_text())
        cluster.submit_job(generate_rail_model(cluster, 20_000))
        log_path = cluster.get_log_path("worker")

        def is_signal_due():
            has_restarted = log_path.read_text().count("worker started") > 1
            return has_restarted or not (is_control or has_sigterm_handler(pid))

        wait_until(is_signal_due, 600, "a restart at the memory limit", 0.0002)
        os.kill(pid, signal.SIGTERM)
        assert wait_until(lambda: parent.poll() is not None, 20), "the worker still runs"
