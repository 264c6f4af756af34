"""Thousands of workers may share a machine, so an idle one must not keep reading the files of /proc."""

import time
from pathlib import Path

from support.base import wait_until
from support.cluster import Cluster


def count_read_calls(process):
    return int(Path(f"/proc/{process.pid}/io").read_text().split("syscr:")[1].split()[0])


def test_idle_worker_keeps_measuring_its_memory(directory):
    with Cluster(directory, replica_count=1) as cluster:
        cluster.bootstrap_cluster()
        cluster.start_workers(1)
        worker = cluster.processes["worker-1"]

        def has_stopped_reading():
            count = count_read_calls(worker)
            time.sleep(3)
            return count_read_calls(worker) - count < 5

        wait_until(has_stopped_reading, 30, "3 s without a measurement")
