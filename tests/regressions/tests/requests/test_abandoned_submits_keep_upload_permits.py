"""docs/user/http-api.md: a submit waits only for uploads in progress, not for those whose clients have left.

With --control, one client leaves instead of three.
"""

import contextlib
import itertools
import json
import socket
import struct
import time
from concurrent.futures import Future, ThreadPoolExecutor

from support.base import require_programs
from support.cpu_time import read_cpu_seconds
from support.http_api import encode_form
from support.limited_cluster import LimitedCluster
from support.models import SMALL_MODEL

MAX_IDLE_CPU_SECONDS = 0.1


def wait_for_idle_leader(cluster, connection, interval_count, is_done=lambda: False):
    """Keeps the upload on `connection` alive, until the leader was idle for `interval_count` seconds."""
    idle_count = 0
    while idle_count < interval_count and not is_done():
        cpu_seconds = read_cpu_seconds(cluster.processes[1])
        connection.send(b" \n" * 100)
        time.sleep(1)
        is_idle = read_cpu_seconds(cluster.processes[1]) - cpu_seconds < MAX_IDLE_CPU_SECONDS
        idle_count = idle_count + 1 if is_idle else 0


def start_large_upload(cluster):
    """Sends the first part of a model whose estimate exceeds a sixteenth of the request limit."""
    rows = (f" r{index}: x{index} + y{index} >= 1\n" for index in range(60000))
    model = "".join(itertools.chain(["Minimize\n obj: x0\nSubject To\n"], rows)).encode()
    body, headers = encode_form({"options": b"{}", "model": model + b" " * (1 << 20)}, "a.lp")
    headers |= {"Authorization": f"Bearer {cluster.api.get_token()}", "Content-Length": len(body)}
    connection = cluster.api.open_connection(1, 5)
    with contextlib.suppress(TimeoutError):
        connection.request("POST", "/v1/jobs", body[: len(model)], headers)
    return connection


def assert_small_submit_succeeds(cluster, executor, connection):
    reply = executor.submit(cluster.api.post_job, 1, SMALL_MODEL, {})
    wait_for_idle_leader(cluster, connection, 8, reply.done)
    assert reply.done(), "a small submit waits for a large upload"
    assert reply.result()[0] == 200


def test_abandoned_submits_keep_upload_permits(directory, is_control):
    require_programs("prlimit")
    with ThreadPoolExecutor() as executor, LimitedCluster(directory, 512) as cluster:
        cluster.bootstrap_cluster()
        with contextlib.closing(start_large_upload(cluster)) as connection:
            wait_for_idle_leader(cluster, connection, 2)
            abandoned = [start_large_upload(cluster) for _ in range(1 if is_control else 3)]
            wait_for_idle_leader(cluster, connection, 2)
            for other in abandoned:
                other.sock.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
                other.close()
            assert_small_submit_succeeds(cluster, executor, connection)


def test_waiting_submits_are_received_and_leave_memory_for_small_ones(directory):
    require_programs("prlimit")
    rows = "".join(f" r{index}: x{index} + y{index} >= 1\n" for index in range(60000))
    # The padding exceeds the buffers of the connection, and precedes the last row.
    padding = (" " * 999 + "\n") * 40_000
    model = f"Minimize\n obj: x0\nSubject To\n{rows}{padding} last: x0 <= 9\nEnd\n"
    body, headers = encode_form({"options": b"{}", "model": model.encode()}, "a.lp")
    with ThreadPoolExecutor() as executor, LimitedCluster(directory, 512) as cluster:
        cluster.bootstrap_cluster()
        headers["Authorization"] = f"Bearer {cluster.api.get_token()}"
        with contextlib.closing(start_large_upload(cluster)) as connection:
            wait_for_idle_leader(cluster, connection, 2)
            waiting = [cluster.api.open_connection(1) for _ in range(2)]
            sends = [
                executor.submit(other.request, "POST", "/v1/jobs", body, headers)
                for other in waiting
            ]
            wait_for_idle_leader(cluster, connection, 8, lambda: all(map(Future.done, sends)))
            assert all(map(Future.done, sends)), "the leader does not read a waiting submit"
            assert_small_submit_succeeds(cluster, executor, connection)
        for other in waiting:
            with contextlib.closing(other):
                assert json.load(other.getresponse())["model"]["row_count"] == 60001
