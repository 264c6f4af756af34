"""A new worker fetches the model from a worker with a slow uplink, although the leader is idle.

The first worker serves its peers at 40 kB/s. With --control, its rate is not limited.
"""

import contextlib
import socket
import time

from support.base import describe_result, find_free_ports, wait_until
from support.delay_proxy import DelayProxy
from support.http_cluster import Cluster

BYTES_PER_SECOND = 40_000
TIMEOUT_SECONDS = 60


class RateProxy(DelayProxy):
    bytes_per_second = float("inf")

    def send_chunks(self, target, chunks):
        with contextlib.suppress(OSError):
            while chunk := chunks.get()[1]:
                time.sleep(len(chunk) / self.bytes_per_second)
                target.sendall(chunk)
        with contextlib.suppress(OSError):
            target.shutdown(socket.SHUT_RDWR)


def test_slow_peer_delays_healthy_workers(directory, is_control):
    def has_model(name):
        return "has the model" in (directory / f"worker-{name}.log").read_text()

    model = directory / "rail.mps"
    with Cluster(directory, 1) as cluster:
        cluster.run_command(
            "generate", "rail", "--variables", 100_000, "--seed", 1, "--output", model
        )
        cluster.bootstrap_cluster()
        advertised_port, port = find_free_ports(2)
        proxy = RateProxy(advertised_port, port)
        if not is_control:
            proxy.bytes_per_second = BYTES_PER_SECOND
        cluster.run_command("submit", model)
        addresses = ["--listen", f"127.0.0.1:{port}", "--advertise", f"127.0.0.1:{advertised_port}"]
        cluster.start_worker("slow", 1, *addresses)
        wait_until(lambda: has_model("slow"), 120, "presolve on the first worker")
        cluster.start_worker("healthy")
        is_loaded = wait_until(lambda: has_model("healthy"), TIMEOUT_SECONDS)
    assert is_loaded, describe_result(
        "the healthy worker gets the model within seconds", f"no model in {TIMEOUT_SECONDS} s"
    )
