"""Each request of the Python client left a socket and a thread for 3 s at each paused replica."""

import os
import signal
import time

import shunter

from support.cluster import Cluster

#: The client's probe timeout of 3 s, divided by its delay of 0.05 s, and the open request.
MAX_ADDED_FILE_COUNT = 70


def count_open_files():
    return len(os.listdir("/proc/self/fd"))


def test_python_probes_exhaust_file_descriptors(directory):
    with Cluster(directory) as cluster:
        cluster.bootstrap_cluster()
        leader_id = cluster.api.find_leader()
        cluster.send_signal(leader_id % 3 + 1, signal.SIGSTOP)
        client, initial_count = shunter.Client(cluster.config_path), count_open_files()
        end_time = time.monotonic() + 4
        while time.monotonic() < end_time:
            client.list_jobs()
            assert count_open_files() - initial_count <= MAX_ADDED_FILE_COUNT
