"""J12, Y4, Y6: a submit succeeds over a slow uplink whose queue the upload itself fills."""

import contextlib
import queue
import threading
import time

import pytest
import shunter

from support.base import describe_result
from support.client_proxies import ReplyProxy
from support.commands import run_shunter
from support.sockets import close_sockets
from support.up import UpCluster

BYTES_PER_SECOND = 250_000
MODEL_BYTES = 3_000_000


class UplinkProxy(ReplyProxy):
    """All connections share one FIFO queue of `queue_seconds` towards the replica."""

    def __init__(self, cluster_file, directory, queue_seconds):
        self.queue_seconds, self.idle_time = queue_seconds, 0.0
        super().__init__(cluster_file, directory)

    def _forward_requests(self, client, server, state):
        chunks = queue.SimpleQueue()
        threading.Thread(target=send_chunks, args=(chunks, client, server), daemon=True).start()
        with contextlib.suppress(OSError):
            while data := client.recv(16384):
                with self._lock:
                    start_time = max(self.idle_time, time.monotonic())
                    due_time = self.idle_time = start_time + len(data) / BYTES_PER_SECOND
                chunks.put((due_time, data))
                time.sleep(max(0.0, due_time - self.queue_seconds - time.monotonic()))
        chunks.put((0.0, b""))


def send_chunks(chunks, client, server):
    with contextlib.suppress(OSError):
        while (chunk := chunks.get())[1]:
            time.sleep(max(0.0, chunk[0] - time.monotonic()))
            server.sendall(chunk[1])
    close_sockets(client, server)


@pytest.mark.parametrize("interface", ["command_line", "python"])
def test_submit_over_buffered_uplink(directory, is_control, interface):
    model_file = directory / "week.lp"
    comments = ("\\" + "c" * 98 + "\n") * (MODEL_BYTES // 100)
    model_file.write_text(f"{comments}Minimize\n x\nSubject To\n c: x >= 1\nEnd\n")
    with UpCluster(
        directory / "cluster",
        *("--replicas", 1, "--workers", 0, "--threads", 1),
        startup_timeout_seconds=30,
    ) as cluster:
        proxy = UplinkProxy(cluster.config_path, directory, 0.1 if is_control else 4.0)
        if interface == "python":
            try:
                reply = shunter.Client(proxy.cluster_file).submit_job(model_file).fields
            except shunter.ShunterError as error:
                reply = {"error": error.code}
        else:
            arguments = ["submit", model_file, "--cluster", proxy.cluster_file]
            reply = run_shunter(*arguments, timeout_seconds=180)
    assert "error" not in reply, describe_result("a job", reply)
