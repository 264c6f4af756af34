"""`up` creates the replicas' data directories with mode 0755.

With --control, `coordinator` creates the directory.
"""

import os
import subprocess

from support.base import get_binary, wait_until
from support.cluster import Cluster


def test_up_data_directories_not_private(directory, is_control):
    os.umask(0o022)
    if is_control:
        with Cluster(directory, replica_count=1) as cluster:
            cluster.bootstrap_cluster()
    else:
        command = [get_binary(), "up", "--data-dir", directory, "--replicas", "1", "--threads", "1"]
        process = subprocess.Popen(command, stdout=subprocess.DEVNULL)
        try:
            wait_until((directory / "processes.json").exists, 30, "processes.json")
        finally:
            process.terminate()
            process.wait()
    mode = (directory / "coordinator-1").stat().st_mode & 0o777
    assert mode == 0o700, f"expected the mode 0700 of coordinator-1, actual {mode:04o}"
