"""A worker reconnects for ever if one message takes longer than the connection timeout of 4.2 s.

Its uplink has 4 Mbit/s, and the solution has 400,000 fractional values (3.6 MB).
With --control, the link has 20 Mbit/s.
"""

import contextlib
import math
import socket
import threading
import time

from support.base import IS_CONTROL, find_free_ports, wait_until
from support.http_cluster import Cluster, split_address

BYTES_PER_SECOND = 2_500_000 if IS_CONTROL else 500_000
COLUMN_COUNT = 400_000
MAX_LOSS_COUNT = 5


def copy_stream(source, target, bytes_per_second):
    with contextlib.suppress(OSError):
        while chunk := source.recv(1 << 16):
            time.sleep(len(chunk) / bytes_per_second)
            target.sendall(chunk)
    for connection in (source, target):
        with contextlib.suppress(OSError):
            connection.shutdown(socket.SHUT_RDWR)


def limit_uplinks(listener, target_port):
    while True:
        client = listener.accept()[0]
        try:
            server = socket.create_connection(("127.0.0.1", target_port))
        except OSError:
            client.close()
            continue
        for arguments in ((client, server, BYTES_PER_SECOND), (server, client, math.inf)):
            threading.Thread(target=copy_stream, args=arguments, daemon=True).start()


def test_slow_uplink_never_commits_solution(directory):
    terms = "".join(f" + flow_{index}\n" for index in range(COLUMN_COUNT))
    bounds = "".join(f" flow_{index} >= 0.1\n" for index in range(COLUMN_COUNT))
    model = f"Minimize\n cost:\n{terms}Subject To\n cover: flow_0 >= 1\nBounds\n{bounds}End\n"
    with Cluster(directory, 1) as cluster:
        [port] = find_free_ports(1)
        cluster.listen_addresses[1] = f"127.0.0.1:{port}"
        listener = socket.create_server(split_address(cluster.addresses[1]))
        threading.Thread(target=limit_uplinks, args=(listener, port), daemon=True).start()
        cluster.bootstrap_cluster()
        job_id = cluster.submit_job(1, "flows", model)
        cluster.start_worker("a")

        def get_objective():
            return (cluster.get_job(1, job_id) or {}).get("objective")

        def count_losses():
            return (directory / "worker-a.log").read_text().count("lost the leader")

        wait_until(lambda: get_objective() or count_losses() >= MAX_LOSS_COUNT, 900, "an end", 0.5)
        assert count_losses() < MAX_LOSS_COUNT, "expected a solution; the worker keeps reconnecting"
